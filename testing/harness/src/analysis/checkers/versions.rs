//! Versions follow the order of acknowledgements, and every node applies one chain of them in order.

use std::collections::BTreeMap;

use crate::analysis::statistics::Violations;
use crate::history::{ChangeRecord, History};
use crate::report::ViolationKind::VersionOrder;

pub fn check_versions(history: &History, violations: &mut Violations) {
    check_relays(history, violations);
    check_acknowledgements(history, violations);
    for headset in &history.headsets {
        for (previous, view) in headset.views.iter().zip(headset.views.iter().skip(1)) {
            if view.incarnation == previous.incarnation && view.revision < previous.revision {
                violations.record_violation(VersionOrder, || {
                    format!(
                        "user {} applied {} after {}",
                        headset.user, view.revision, previous.revision
                    )
                });
            }
        }
    }
}

fn check_relays(history: &History, violations: &mut Violations) {
    let (mut latest_revisions, mut hashes) = (BTreeMap::new(), BTreeMap::new());
    for applied in &history.relay_revisions {
        let (name, revision) =
            (&history.population.nodes[applied.node_index].name, applied.revision);
        let previous = latest_revisions.insert((applied.node_index, applied.incarnation), revision);
        if let Some(previous) = previous.filter(|&previous| previous > revision) {
            violations.record_violation(VersionOrder, || {
                format!("{name} applied {revision} after {previous}")
            });
        }
        if *hashes.entry(revision).or_insert(applied.hash) != applied.hash {
            violations
                .record_violation(VersionOrder, || format!("{name} applied a fork of {revision}"));
        }
    }
}

/// A change that is requested after another's acknowledgement must get a greater version.
fn check_acknowledgements(history: &History, violations: &mut Violations) {
    let mut prefix_maxima: Vec<_> =
        history.changes.iter().filter_map(ChangeRecord::get_acknowledgement).collect();
    prefix_maxima.sort_unstable();
    for index in 1..prefix_maxima.len() {
        prefix_maxima[index].1 = prefix_maxima[index].1.max(prefix_maxima[index - 1].1);
    }
    for change in &history.changes {
        let earlier_count = prefix_maxima.partition_point(|(time, _)| *time < change.requested_at);
        if let Some((_, revision)) = change.get_acknowledgement()
            && let Some((_, earlier)) = prefix_maxima[..earlier_count].last()
            && revision < *earlier
        {
            violations.record_violation(VersionOrder, || {
                format!(
                    "change {} got {revision} after {earlier} was acknowledged",
                    change.idempotency_key
                )
            });
        }
    }
}
