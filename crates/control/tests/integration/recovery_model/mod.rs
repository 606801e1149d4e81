//! Model check of recovery from old and empty disks, for 3 and 5 voters.

mod protocol;

use protocol::*;
use stateright::{Checker, HasDiscoveries, Model, Property, UniformChooser};

#[derive(Clone, Copy)]
struct RecoveryModel {
    protocol: Protocol,
    /// After the first leader's.
    max_campaign_count: u8,
    max_fault_count: u8,
    /// Limits the search to empty disks, and to recovery by polls.
    is_reduced: bool,
}

impl RecoveryModel {
    fn new(voter_count: usize, max_campaign_count: u8, max_fault_count: u8) -> Self {
        Self {
            protocol: Protocol { voter_count, simplification: None },
            max_campaign_count,
            max_fault_count,
            is_reduced: false,
        }
    }

    fn iter_others(&self, index: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.protocol.voter_count).filter(move |other| *other != index)
    }

    /// Skips the steps that are not enabled.
    fn apply_steps(
        &self,
        group: Group,
        index: usize,
        steps: impl IntoIterator<Item = Step>,
    ) -> Group {
        steps.into_iter().fold(group, |group, step| {
            self.protocol.apply_step(group, index, step).unwrap_or(group)
        })
    }

    /// Returns whether one fault-free schedule from `group` elects a leader that has each commit.
    fn can_elect_leader(&self, mut group: Group) -> bool {
        let indexes = 0..self.protocol.voter_count;
        for index in indexes.clone() {
            group = self.apply_steps(group, index, [Step::BecomeFollower]);
        }
        for index in indexes.clone().flat_map(|index| [index; 3]) {
            if group.nodes[index].recovery.is_some() {
                group = self.apply_steps(
                    group,
                    index,
                    self.iter_others(index).map(Step::Poll).chain([Step::FinishPoll]),
                );
            }
        }
        let best = indexes.max_by_key(|index| group.nodes[*index].log.get_position()).unwrap();
        // Rejected pre-votes tell a candidate the highest term.
        group.nodes[best].term = group.nodes.iter().map(|node| node.term).max().unwrap();
        group = self.run_election(group, best, self.protocol.voter_count);
        matches!(group.nodes[best].role, Role::Leader { .. }) && !group.is_violated
    }

    fn run_election(&self, group: Group, index: usize, request_count: usize) -> Group {
        let requests = self.iter_others(index).take(request_count).map(Step::RequestVote);
        self.apply_steps(
            group,
            index,
            [Step::Campaign].into_iter().chain(requests).chain([Step::Lead]),
        )
    }

    /// Visits every state, or `sample_count` states on random paths. Returns a counterexample,
    /// in which the nodes are renumbered after each step.
    fn find_counterexample(self, sample_count: Option<usize>) -> Option<String> {
        fn summarize_check(checker: impl Checker<RecoveryModel>) -> Option<String> {
            let checker = checker.join();
            let RecoveryModel { protocol, max_campaign_count, max_fault_count, .. } =
                checker.model();
            println!(
                "{} voters, {max_campaign_count} campaigns, {max_fault_count} faults: {} states",
                protocol.voter_count,
                checker.unique_state_count()
            );
            let (property, path) = checker.discoveries().into_iter().next()?;
            Some(format!("{property}: {:?}", path.into_actions()))
        }
        let builder = self.checker().threads(4).finish_when(HasDiscoveries::AnyFailures);
        match sample_count {
            None => summarize_check(builder.spawn_dfs()),
            Some(count) => summarize_check(
                builder.target_state_count(count).spawn_simulation(1, UniformChooser),
            ),
        }
    }
}

impl Model for RecoveryModel {
    type State = Group;
    type Action = (usize, Step);

    /// Node 0 has won the first term with the smallest majority.
    fn init_states(&self) -> Vec<Group> {
        vec![Group {
            campaign_count: 0,
            ..self.run_election(Group::default(), 0, self.protocol.voter_count / 2)
        }]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<Self::Action>) {
        use Step::*;
        for (index, node) in group.nodes.iter().enumerate().take(self.protocol.voter_count) {
            let mut add_steps =
                |steps: &[Step]| actions.extend(steps.iter().map(|step| (index, *step)));
            let others = || self.iter_others(index);
            match node.role {
                Role::Leader { .. } => {
                    add_steps(&[Commit]);
                    others().for_each(|other| add_steps(&[Append(other), ProposeNonce(other)]));
                }
                Role::Candidate { .. } => {
                    add_steps(&[Lead]);
                    others().for_each(|other| add_steps(&[RequestVote(other)]));
                }
                Role::Follower if node.recovery.is_some() => {
                    add_steps(&[InstallAdmission, FinishPoll]);
                    others().for_each(|other| add_steps(&[Poll(other)]));
                }
                Role::Follower => {}
            }
            if group.campaign_count < self.max_campaign_count {
                add_steps(&[Campaign]);
            }
            if group.fault_count < self.max_fault_count && self.is_reduced {
                add_steps(&[RollBack(0)]);
            } else if group.fault_count < self.max_fault_count {
                add_steps(&[Restart, Reboot]);
                (0..=node.log.get_length()).for_each(|length| add_steps(&[RollBack(length)]));
            }
        }
    }

    fn next_state(&self, group: &Group, (index, step): Self::Action) -> Option<Group> {
        let next = self.protocol.apply_step(*group, index, step)?;
        let max_admission_count = if self.is_reduced { 0 } else { self.max_fault_count };
        (next != *group && next.admission_count <= max_admission_count)
            .then(|| next.sort_nodes(self.protocol.voter_count))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, group: &Group| !group.is_violated),
            Property::always("no deadlock", |model: &Self, group: &Group| {
                group.is_violated || model.can_elect_leader(*group)
            }),
        ]
    }
}

#[test]
fn recovery_is_safe_and_live_after_one_fault() {
    for model in [RecoveryModel::new(3, 2, 1), RecoveryModel::new(5, 1, 1)] {
        assert_eq!(model.find_counterexample(None), None);
    }
}

#[test]
fn recovery_is_safe_and_live_on_sampled_paths_with_four_faults() {
    for voter_count in [3, 5] {
        assert_eq!(RecoveryModel::new(voter_count, 3, 4).find_counterexample(Some(500_000)), None);
    }
}

#[test]
fn each_simpler_rule_has_a_counterexample() {
    use Simplification::*;
    let cases = [
        (EarlyRuntimeRecord, 1, 2),
        (LeaderWritesNoRuntimeRecord, 1, 1),
        (CampaignBelowBound, 1, 1),
        (KeepOldTerm, 2, 1),
        (FixedBound, 1, 2),
        (AdmitWithoutCommit, 1, 1),
    ];
    for (simplification, campaign_count, fault_count) in cases {
        let mut model = RecoveryModel::new(3, campaign_count, fault_count);
        model.protocol.simplification = Some(simplification);
        assert!(model.find_counterexample(None).is_some(), "{simplification:?}");
    }
}

#[test]
#[ignore = "takes several minutes"]
fn recovery_is_safe_and_live_after_two_faults() {
    for model in [
        RecoveryModel::new(3, 1, 2),
        RecoveryModel { is_reduced: true, ..RecoveryModel::new(5, 1, 2) },
    ] {
        assert_eq!(model.find_counterexample(None), None);
    }
}

#[test]
#[ignore = "takes about a minute"]
fn single_poll_has_a_counterexample_with_five_voters() {
    let mut model = RecoveryModel { is_reduced: true, ..RecoveryModel::new(5, 1, 2) };
    model.protocol.simplification = Some(Simplification::SinglePoll);
    assert!(model.find_counterexample(None).is_some());
}
