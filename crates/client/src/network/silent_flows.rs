//! Decides when the datagrams to one relay move to a new source port or address.
//!
//! A NAT decides on a flow at its first datagram, and each retry refreshes a wrong entry. A flow moves
//! only if the relay answers a new socket and not the current one, so an outage moves none. See
//! `journal/stale-nat-entries.md`.

use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::time::LocalTime;

/// A flow is tested after this long without an answer, and then at this interval.
pub const TRIAL_INTERVAL: Duration = Duration::from_millis(1500);
/// A single datagram, such as an acknowledgement, may need no answer.
const MIN_SENT_COUNT: u32 = 3;
/// How long the current socket has for its answer, once the trial socket has one.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(400);
/// A flow that has sent nothing for this long is forgotten.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq, Eq)]
pub enum FlowAction<Socket> {
    SendTrialProbe,
    MoveTo(Socket),
}

struct SilentFlow<Socket> {
    relay: SocketAddr,
    /// The first unanswered datagram's time, and then the latest trial's.
    tested_at: LocalTime,
    sent_count: u32,
    /// The trial socket that got an answer, and when.
    candidate: Option<(Socket, LocalTime)>,
}

/// The flows of one link whose latest datagram is unanswered.
pub struct SilentFlows<Socket>(Vec<SilentFlow<Socket>>);

impl<Socket> Default for SilentFlows<Socket> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<Socket> SilentFlows<Socket> {
    /// Only the engine's own datagrams start a trial, so trials follow its backoff.
    pub fn record_transmit(
        &mut self,
        now: LocalTime,
        relay: SocketAddr,
    ) -> Option<FlowAction<Socket>> {
        let Some(index) = self.0.iter().position(|flow| flow.relay == relay) else {
            self.0.retain(|flow| now - flow.tested_at < IDLE_TIMEOUT);
            self.0.push(SilentFlow { relay, tested_at: now, sent_count: 1, candidate: None });
            return None;
        };
        let flow = &mut self.0[index];
        flow.sent_count = flow.sent_count.saturating_add(1);
        match &flow.candidate {
            Some((_, answered_at)) if now - *answered_at < CONFIRMATION_TIMEOUT => None,
            Some(_) => {
                self.0.swap_remove(index).candidate.map(|(socket, _)| FlowAction::MoveTo(socket))
            }
            None if now - flow.tested_at < TRIAL_INTERVAL || flow.sent_count < MIN_SENT_COUNT => {
                None
            }
            None => {
                flow.tested_at = now;
                Some(FlowAction::SendTrialProbe)
            }
        }
    }

    /// Records any datagram from `relay` on the flow's current socket.
    pub fn record_answer(&mut self, relay: SocketAddr) {
        self.0.retain(|flow| flow.relay != relay);
    }

    /// Returns whether to probe `relay` on the current socket, which has not answered yet.
    pub fn record_trial_answer(
        &mut self,
        now: LocalTime,
        relay: SocketAddr,
        socket: Socket,
    ) -> bool {
        let flow = self.0.iter_mut().find(|flow| flow.relay == relay && flow.candidate.is_none());
        flow.map(|flow| flow.candidate = Some((socket, now))).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};

    use super::*;

    const RELAY: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7400);

    fn get_time(millis: u64) -> LocalTime {
        LocalTime::MIN_START + Duration::from_millis(millis)
    }

    fn create_tested_flow() -> SilentFlows<&'static str> {
        let mut flows = SilentFlows::default();
        let actions =
            [0, 1400, 1500, 1600].map(|millis| flows.record_transmit(get_time(millis), RELAY));
        assert_eq!(actions, [None, None, Some(FlowAction::SendTrialProbe), None]);
        flows
    }

    #[test]
    fn moves_a_flow_that_only_a_new_socket_gets_through() {
        let mut flows = create_tested_flow();
        assert!(flows.record_trial_answer(get_time(1600), RELAY, "trial"));
        assert_eq!(flows.record_transmit(get_time(1900), RELAY), None);
        assert_eq!(flows.record_transmit(get_time(2000), RELAY), Some(FlowAction::MoveTo("trial")));
    }

    #[test]
    fn keeps_the_socket_during_an_outage_and_at_its_end() {
        let mut flows = create_tested_flow();
        assert_eq!(flows.record_transmit(get_time(3000), RELAY), Some(FlowAction::SendTrialProbe));
        assert!(flows.record_trial_answer(get_time(3005), RELAY, "trial"));
        flows.record_answer(RELAY);
        assert!(!flows.record_trial_answer(get_time(3010), RELAY, "trial"));
        assert_eq!(flows.record_transmit(get_time(4000), RELAY), None);
    }
}
