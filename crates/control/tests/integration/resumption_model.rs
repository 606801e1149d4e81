//! Model check of how the control group resumes after a reboot while some relays are silent. The
//! group is one log here; `recovery_model` checks that its voters agree.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

const RELAY_COUNT: usize = 3;

/// A simpler rule, which the checker must refute.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Simplification {
    KeepLineage,
    /// The new lineage follows the disks' own, instead of the time.
    NextLineage,
    NoLossReport,
    /// A relay compares only revisions, and not the requests that produced them.
    NoRequestDigests,
    /// Answers from before the reboot count.
    KeepConfirmations,
}

/// A lineage and a version.
type Revision = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Routes {
    revision: Revision,
    /// One bit for each change that the routes include.
    changes: u8,
    /// The last revision of each earlier lineage.
    lineage_ends: Vec<Revision>,
    /// The change that produced each version.
    requests: Vec<u8>,
}

impl Routes {
    fn has_reached_revision(&self, revision: Revision) -> bool {
        let mut ends = self.lineage_ends.iter().chain([&self.revision]);
        ends.any(|end| end.0 == revision.0 && revision <= *end)
    }

    fn may_descend_from(&self, older: &Self) -> bool {
        let index = older.requests.len().wrapping_sub(1);
        self.has_reached_revision(older.revision)
            && self.requests.get(index) == older.requests.last()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Relay {
    routes: Routes,
    has_confirmed: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Cluster {
    log: Routes,
    disk_copies: BTreeSet<Routes>,
    is_verifying: bool,
    /// A reboot brought back disks from a history that an earlier rollback had abandoned. That can
    /// fork a lineage whatever this rule is, and `node::divergence` then ends the fork.
    has_revived_history: bool,
    /// Sorted, because relays are interchangeable.
    relays: [Relay; RELAY_COUNT],
    /// Each revision that a relay has enforced, with its changes.
    meanings: BTreeSet<(Revision, u8)>,
    /// The changes of the routes that a relay has reported as discarded.
    reported_changes: u8,
    change_count: u8,
    /// Also the time.
    reboot_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Commit,
    Distribute(usize),
    /// The disks are these, which may be the newest.
    Reboot(Routes),
    /// The relay answers the leader, which adopts its routes if they are newer.
    Answer(usize),
    /// With a silent relay, this is the timeout.
    Resume,
}

struct ResumptionModel(Option<Simplification>);

impl ResumptionModel {
    const MAX_CHANGE_COUNT: u8 = 3;
    const MAX_REBOOT_COUNT: u8 = 3;

    fn uses(&self, simplification: Simplification) -> bool {
        self.0 == Some(simplification)
    }

    fn resume(&self, cluster: &mut Cluster) {
        let is_complete = cluster.relays.iter().all(|relay| relay.has_confirmed);
        let Cluster { log, reboot_count, .. } = cluster;
        if !is_complete && !self.uses(Simplification::KeepLineage) {
            let time = if self.uses(Simplification::NextLineage) { 0 } else { *reboot_count };
            log.lineage_ends.push(log.revision);
            log.revision.0 = (log.revision.0 + 1).max(time);
        }
        cluster.is_verifying = false;
    }

    /// Returns the first property that fails.
    fn find_violation(self) -> Option<&'static str> {
        let builder = self.checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_bfs().join();
        println!("{:?}: {} states", checker.model().0, checker.unique_state_count());
        checker.discoveries().into_keys().min()
    }
}

impl Model for ResumptionModel {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::default()]
    }

    /// The product resumes only with half of the relays and no sign of a rollback. Safety depends
    /// on neither, so the model may resume at any time.
    fn actions(&self, cluster: &Cluster, actions: &mut Vec<Step>) {
        if cluster.is_verifying {
            actions.extend((0..RELAY_COUNT).map(Step::Answer).chain([Step::Resume]));
        } else {
            actions.extend((cluster.change_count < Self::MAX_CHANGE_COUNT).then_some(Step::Commit));
            actions.extend((0..RELAY_COUNT).map(Step::Distribute));
        }
        if cluster.reboot_count < Self::MAX_REBOOT_COUNT {
            let disks = cluster.disk_copies.iter().chain([&cluster.log]);
            actions.extend(disks.cloned().map(Step::Reboot));
        }
    }

    fn next_state(&self, previous: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = previous.clone();
        cluster.disk_copies.insert(cluster.log.clone());
        let (log, relays) = (&mut cluster.log, &mut cluster.relays);
        match step {
            Step::Commit => {
                log.revision.1 += 1;
                log.requests.push(cluster.change_count);
                log.changes |= 1 << cluster.change_count;
                cluster.change_count += 1;
            }
            Step::Distribute(index) if relays[index].routes.revision < log.revision => {
                let replaced = std::mem::replace(&mut relays[index].routes, log.clone());
                let is_kept = match self.0 {
                    Some(Simplification::NoLossReport) => true,
                    Some(Simplification::NoRequestDigests) => {
                        log.has_reached_revision(replaced.revision)
                    }
                    _ => log.may_descend_from(&replaced),
                };
                if !is_kept {
                    cluster.reported_changes |= replaced.changes;
                }
                cluster.meanings.insert((log.revision, log.changes));
            }
            Step::Distribute(_) => return None,
            Step::Reboot(disks) => {
                cluster.has_revived_history |= !log.may_descend_from(&disks);
                (*log, cluster.is_verifying) = (disks, true);
                cluster.reboot_count += 1;
                if !self.uses(Simplification::KeepConfirmations) {
                    relays.iter_mut().for_each(|relay| relay.has_confirmed = false);
                }
            }
            Step::Answer(index) => {
                relays[index].has_confirmed = true;
                if relays[index].routes.revision > log.revision {
                    *log = relays[index].routes.clone();
                }
            }
            Step::Resume => self.resume(&mut cluster),
        }
        cluster.relays.sort();
        Some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("one meaning", |_, cluster: &Cluster| {
                let revisions = BTreeSet::from_iter(cluster.meanings.iter().map(|(id, _)| id));
                cluster.has_revived_history || revisions.len() == cluster.meanings.len()
            }),
            Property::always("no silent loss", |_, cluster: &Cluster| {
                let held = cluster.relays.iter().map(|relay| relay.routes.changes);
                let known = held.fold(cluster.reported_changes, |all, changes| all | changes);
                cluster.meanings.iter().all(|(_, changes)| changes & !known == 0)
            }),
            Property::always("relays follow", |_, cluster: &Cluster| {
                let mut revisions = cluster.relays.iter().map(|relay| relay.routes.revision);
                cluster.is_verifying || revisions.all(|revision| revision <= cluster.log.revision)
            }),
        ]
    }
}

#[test]
fn no_revision_has_two_meanings_and_no_change_is_lost_silently() {
    assert_eq!(ResumptionModel(None).find_violation(), None);
}

#[test]
fn each_simpler_rule_has_a_counterexample() {
    use Simplification::*;
    for simplification in
        [KeepLineage, NextLineage, NoLossReport, NoRequestDigests, KeepConfirmations]
    {
        assert!(
            ResumptionModel(Some(simplification)).find_violation().is_some(),
            "{simplification:?}"
        );
    }
}
