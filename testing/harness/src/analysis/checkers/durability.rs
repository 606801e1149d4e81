//! An acknowledged change is never lost, and a refused one never applies. Each applied view, and
//! the final state, must equal the model at its version.

use std::collections::{BTreeMap, BTreeSet};

use quayvox_routing::{ChannelId, Revision, UserId};

use crate::analysis::model::{Right, RoutingModel};
use crate::analysis::statistics::Violations;
use crate::history::{History, OperationRecord};
use crate::report::ViolationKind::{LostChange, RefusedButApplied};
use crate::scheduler::ChangeOutcome;
use crate::time::HarnessTime;

/// One user's state, as the product reported it.
struct Observation<'a> {
    user: UserId,
    time: HarnessTime,
    revision: Revision,
    channels: &'a [ChannelId],
    muted: bool,
}

impl Observation<'_> {
    /// Returns a right on which the model disagrees, and whether the observation has it.
    fn find_difference(&self, model: &RoutingModel) -> Option<(Right, bool)> {
        let listen_rights = self.channels.iter().map(|&channel| Right::Listen(channel));
        let rights = listen_rights.chain((!self.muted).then_some(Right::Unmuted));
        let unexpected = rights
            .clone()
            .find(|&right| model.find_start(self.user, right, self.revision).is_none());
        let missing = model
            .iter_spans_at(self.user, self.revision)
            .filter(|span| span.is_certain && !matches!(span.right, Right::Speak(_)))
            .find(|span| rights.clone().all(|right| right != span.right));
        unexpected.map(|right| (right, true)).or(missing.map(|span| (span.right, false)))
    }
}

pub fn check_durability(history: &History, model: &RoutingModel, violations: &mut Violations) {
    check_outcomes(history, violations);
    let mut refusals = BTreeMap::<_, Vec<_>>::new();
    for change in history.changes.iter().filter(|change| change.outcome == ChangeOutcome::Refused) {
        for &operation in &change.operations {
            refusals.entry(operation.get_user()).or_default().push((get_effect(operation), change));
        }
    }
    let mut reported_users = BTreeSet::new();
    for observation in iter_observations(history) {
        let Observation { user, time, revision, .. } = observation;
        if model.get_spans(user).is_empty() {
            continue;
        }
        let Some(difference @ (right, is_held)) = observation.find_difference(model) else {
            continue;
        };
        if !reported_users.insert(user) {
            continue;
        }
        let state = format!(
            "user {user} {} the right {right:?} at {revision}",
            if is_held { "has" } else { "lacks" }
        );
        let mut candidates = refusals.get(&user).into_iter().flatten();
        match candidates
            .find(|(effect, change)| *effect == difference && change.requested_at <= time)
        {
            Some((_, change)) => violations.record_violation(RefusedButApplied, || {
                format!("{state}, as the refused change {} requested", change.idempotency_key)
            }),
            None => violations.record_violation(LostChange, || {
                format!("{state}, contrary to the acknowledged changes")
            }),
        }
    }
}

fn get_effect(operation: OperationRecord) -> (Right, bool) {
    match operation {
        OperationRecord::Move { to, .. } => (Right::Listen(to), true),
        OperationRecord::SetMember { channel, is_member, .. } => {
            (Right::Listen(channel), is_member)
        }
        OperationRecord::SetMuted { muted, .. } => (Right::Unmuted, !muted),
    }
}

fn iter_observations(history: &History) -> impl Iterator<Item = Observation<'_>> {
    let views = history.headsets.iter().flat_map(|headset| {
        // A view that was replaced before measured time may be of an incomplete set-up.
        let early_count =
            headset.views.partition_point(|view| view.applied_at < history.measured.start);
        headset.views[early_count.saturating_sub(1)..].iter().map(|view| Observation {
            user: headset.user,
            time: view.applied_at,
            revision: view.revision,
            channels: &view.channels,
            muted: view.muted,
        })
    });
    views.chain(history.final_state.iter().flat_map(|state| {
        state.users.iter().map(|user| Observation {
            user: user.user,
            time: HarnessTime::NEVER,
            revision: state.revision,
            channels: &user.channels,
            muted: user.muted,
        })
    }))
}

fn check_outcomes(history: &History, violations: &mut Violations) {
    let mut revisions = BTreeSet::new();
    for change in &history.changes {
        let problem = match change.outcome {
            ChangeOutcome::Acknowledged(revision) if !revisions.insert(revision) => {
                format!("got {revision}, as another change did")
            }
            ChangeOutcome::Acknowledged(revision)
                if history.final_state.as_ref().is_some_and(|state| state.revision < revision) =>
            {
                format!("got {revision}, which the final state has not reached")
            }
            ChangeOutcome::Invalid => {
                "was rejected, although the acknowledged changes make it valid".into()
            }
            _ => continue,
        };
        violations.record_violation(LostChange, || {
            format!("change {} {problem}", change.idempotency_key)
        });
    }
}
