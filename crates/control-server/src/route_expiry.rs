//! Ends, on the leader, the routes that their owners can no longer end: a call whose headsets have
//! both gone, and the voice of an expired console session.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayvox_control::{ChangeCommand, Command, Request};
use quayvox_routing::operation::EndCall;
use quayvox_routing::{Change, ChannelId, Snapshot, UserId};

use crate::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than the time after which a headset ends an idle call itself.
const CALL_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
const ACTOR: &str = "timeout";

/// When each call last carried speech, or was first seen.
#[derive(Default)]
struct CallActivity(BTreeMap<ChannelId, Instant>);

impl CallActivity {
    /// Returns the change that ends the idle calls, if there are any.
    fn poll_idle_calls(
        &mut self,
        now: Instant,
        snapshot: &Snapshot,
        is_talking: impl Fn(UserId, ChannelId) -> bool,
    ) -> Option<ChangeCommand> {
        let (previous, mut change) = (std::mem::take(&mut self.0), Change::default());
        for (channel, call) in snapshot.iter_calls() {
            let is_idle = !channel.listeners.iter().any(|user| is_talking(*user, channel.id));
            let active_at = previous.get(&channel.id).copied().filter(|_| is_idle).unwrap_or(now);
            self.0.insert(channel.id, active_at);
            if now - active_at >= CALL_IDLE_TIMEOUT {
                let user = snapshot.users[&call.caller].name.to_string();
                change.operations.push(EndCall { user }.into());
            }
        }
        let base_version = Some(snapshot.revision.version.0);
        (!change.operations.is_empty())
            .then(|| ChangeCommand { base_version, ..ChangeCommand::new(&change) })
    }
}

pub async fn expire_routes(server: Arc<Server>) {
    let mut activity = CallActivity::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = server.control.get_state();
        let calls = activity.poll_idle_calls(Instant::now(), &state.snapshot, |user, channel| {
            state.soft.iter_sessions(user).any(|session| session.talk_channel == Some(channel))
        });
        if !state.status.is_leader() {
            continue;
        }
        let endings = state.derive_voice_endings(server.control.get_time().as_millisecond());
        let voices = (!endings.is_empty()).then_some(Command::EndVoices(()));
        for command in calls.map(Command::Change).into_iter().chain(voices) {
            let request = Request::new(quayvox_api::generate_key(), command);
            let request = Request { actor: ACTOR.into(), ..request };
            if let Err(error) = server.control.submit_request(request).await {
                tracing::debug!(error = error.0.message, "will retry the end of expired routes");
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use quayvox_routing::Operation;
    use quayvox_routing::operation::StartCall;

    use super::*;

    #[test]
    fn a_call_ends_once_neither_party_has_talked_for_the_timeout() {
        let call = StartCall { caller: "a".into(), callee: "b".into() }.into();
        let change = Change::from_iter([Operation::add_user("a"), Operation::add_user("b"), call]);
        let snapshot = Snapshot::default().apply_change(&change).unwrap().snapshot;
        let (mut activity, start) = (CallActivity::default(), Instant::now());
        let is_ended = [0, 89, 178, 179].map(|time_s| {
            let is_talking = |user, _| time_s == 89 && user == UserId(2);
            let now = start + Duration::from_secs(time_s);
            activity.poll_idle_calls(now, &snapshot, is_talking).is_some()
        });
        assert_eq!(is_ended, [false, false, false, true]);
    }
}
