//! Ends, on the leader, the routes that their owners can no longer end: a call whose headsets have
//! both gone, the voice of an expired console session, and an expired user.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quayvox_control::{ChangeCommand, Command, Evidence, Request};
use quayvox_routing::operation::EndCall;
use quayvox_routing::{Change, ChannelId, Role, Snapshot, UserId};

use crate::Server;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than the time after which a headset ends an idle call itself.
const CALL_IDLE_TIMEOUT: Duration = Duration::from_secs(90);
/// Replaces `CALL_IDLE_TIMEOUT` while a party may be on a relay that this node does not hear.
const UNOBSERVED_CALL_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const ACTOR: &str = "timeout";

/// When each call last carried speech, or was first seen; and when it last may have carried any.
#[derive(Default)]
struct CallActivity(BTreeMap<ChannelId, (Instant, Instant)>);

impl CallActivity {
    /// Returns the change that ends the idle calls, if there are any.
    fn poll_idle_calls(
        &mut self,
        now: Instant,
        snapshot: &Snapshot,
        is_talking: impl Fn(UserId, ChannelId) -> bool,
        is_unobserved: impl Fn(UserId) -> bool,
    ) -> Option<ChangeCommand> {
        let (previous, mut change) = (std::mem::take(&mut self.0), Change::default());
        for (channel, call) in snapshot.iter_calls() {
            let is_idle = !channel.listeners.iter().any(|user| is_talking(*user, channel.id));
            let (active_at, mut silent_since) =
                previous.get(&channel.id).copied().filter(|_| is_idle).unwrap_or((now, now));
            if channel.listeners.iter().any(|user| is_unobserved(*user)) {
                silent_since = now;
            }
            self.0.insert(channel.id, (active_at, silent_since));
            if now - silent_since >= CALL_IDLE_TIMEOUT || now - active_at >= UNOBSERVED_CALL_TIMEOUT
            {
                let user = snapshot.users[&call.caller].name.to_string();
                change.operations.push(EndCall { user }.into());
            }
        }
        let base_version = Some(snapshot.revision.version.0);
        (!change.operations.is_empty())
            .then(|| ChangeCommand { base_version, ..ChangeCommand::new(&change) })
    }
}

/// Returns whether a headset of `user` may talk through a relay whose reports do not arrive.
fn is_user_unobserved(snapshot: &Snapshot, evidence: &Evidence, user: UserId) -> bool {
    let subjects = [Some(user), snapshot.users[&user].device].into_iter().flatten();
    let contacts = subjects.flat_map(|subject| {
        let headsets = snapshot.users[&subject].headsets.iter();
        headsets.filter_map(move |headset| evidence.find_last_contact(subject, *headset))
    });
    let is_unreachable = |relay| !evidence.is_reachable(relay);
    match contacts.max_by_key(|contact| contact.time) {
        None => snapshot.topology.iter_nodes(Role::Relay).any(|relay| is_unreachable(relay.id)),
        Some(contact) => {
            is_unreachable(contact.relay)
                || !evidence.collect_unreachable_sites(&snapshot.topology).is_empty()
        }
    }
}

pub async fn expire_routes(server: Arc<Server>) {
    let mut activity = CallActivity::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let state = server.control.get_state();
        let calls = activity.poll_idle_calls(
            Instant::now(),
            &state.snapshot,
            |user, channel| {
                state.soft.iter_sessions(user).any(|session| session.talk_channel == Some(channel))
            },
            |user| is_user_unobserved(&state.snapshot, &state.evidence, user),
        );
        if !state.status.is_leader() {
            continue;
        }
        let time_ms = server.control.get_time().as_millisecond();
        let endings = state.derive_voice_endings(time_ms);
        let voices = (!endings.is_empty()).then_some(Command::EndVoices(()));
        let removals = state.derive_expired_removals(time_ms, |user| {
            !state.list_evacuations(true).is_empty()
                || crate::people::collect_emergency_senders(&state).contains(&user)
        });
        let changes = calls.into_iter().chain(removals);
        for command in changes.map(Command::Change).chain(voices) {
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

    fn create_snapshot_with_call() -> Snapshot {
        let call = StartCall { caller: "a".into(), callee: "b".into() }.into();
        let change = Change::from_iter([Operation::add_user("a"), Operation::add_user("b"), call]);
        Snapshot::default().apply_change(&change).unwrap().snapshot
    }

    #[test]
    fn the_time_in_which_a_party_is_unobserved_is_not_silence() {
        let snapshot = create_snapshot_with_call();
        for (outage_s, times_s) in [(200, [0, 200, 289, 290]), (u64::MAX, [0, 200, 43_199, 43_200])]
        {
            let (mut activity, start) = (CallActivity::default(), Instant::now());
            let is_ended = times_s.map(|time_s| {
                let is_unobserved = |user| time_s <= outage_s && user == UserId(2);
                let now = start + Duration::from_secs(time_s);
                activity.poll_idle_calls(now, &snapshot, |_, _| false, is_unobserved).is_some()
            });
            assert_eq!(is_ended, [false, false, false, true]);
        }
    }

    #[test]
    fn a_call_ends_once_neither_party_has_talked_for_the_timeout() {
        let snapshot = create_snapshot_with_call();
        let (mut activity, start) = (CallActivity::default(), Instant::now());
        let is_ended = [0, 89, 178, 179].map(|time_s| {
            let is_talking = |user, _| time_s == 89 && user == UserId(2);
            let now = start + Duration::from_secs(time_s);
            activity.poll_idle_calls(now, &snapshot, is_talking, |_| false).is_some()
        });
        assert_eq!(is_ended, [false, false, false, true]);
    }
}
