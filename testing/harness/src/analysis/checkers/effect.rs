//! Once a control node reports a change as in effect, no frame plays under a right that it ended.

use std::collections::BTreeMap;

use crate::analysis::model::{Right, RoutingModel};
use crate::analysis::statistics::Violations;
use crate::history::{History, OperationRecord};
use crate::report::ViolationKind;

pub fn check_effects(history: &History, model: &RoutingModel, violations: &mut Violations) {
    let mut effect_times = BTreeMap::new();
    for effect in &history.effects {
        let earliest = effect_times.entry(effect.revision).or_insert(effect.reported_at);
        *earliest = effect.reported_at.min(*earliest);
    }
    for listener in history.headsets.iter().filter(|_| !effect_times.is_empty()) {
        for run in &listener.plays {
            let Some(view) = run.view_index.and_then(|index| listener.views.get(index as usize))
            else {
                continue;
            };
            let stamp = run.first_stamp;
            for (user, right, held_at) in [
                (listener.user, Right::Listen(stamp.channel), view.revision),
                (stamp.talker, Right::Speak(stamp.channel), stamp.grant),
                (stamp.talker, Right::Unmuted, stamp.grant),
            ] {
                let spans = model.iter_spans_at(user, held_at).filter(|span| span.right == right);
                let ended_at = spans.map(|span| span.revisions.end).max();
                let Some((revision, &reported_at)) =
                    ended_at.and_then(|end| effect_times.get_key_value(&end))
                else {
                    continue;
                };
                let Some(played_at) = run.iter_play_times().find(|time| *time > reported_at) else {
                    continue;
                };
                // A listener who is moved back holds the same right again, with no new grant.
                let may_have_returned = user == listener.user
                    && history.changes.iter().any(|change| {
                        change.requested_at < played_at
                            && change.get_acknowledgement().is_none_or(|(_, later)| later > *revision)
                            && change.operations.iter().any(|operation| {
                                matches!(*operation, OperationRecord::Move { user: moved, to, .. } if (moved, to) == (user, stamp.channel))
                            })
                    });
                if !may_have_returned {
                    violations.record_violation(ViolationKind::FalseEffect, || {
                        format!(
                            "user {} played user {} {:?} after {revision}, which ended {right:?} of user {user}, was in effect",
                            listener.user, stamp.talker, played_at - reported_at
                        )
                    });
                }
            }
        }
    }
}
