//! The state of each line, for its list and for the cluster's problems.

use std::sync::Arc;

use quayvox_api::types::{BridgeReport, LineCallDetails, LineDetails, Problem, ProblemKind};
use quayvox_routing::{Node, NodeId, Role, SlotUser, User};

use super::calls::select_bridge;
use crate::soft_state::SoftState;
use crate::state::NodeState;

impl SoftState {
    /// Returns whether lists omit `user`. A spare slot is online while it has a call that no majority
    /// has recorded.
    pub fn is_unlisted(&self, user: &User) -> bool {
        user.is_spare_slot() && !self.is_online(user.id)
    }
}

pub fn describe_lines(state: &NodeState) -> Vec<LineDetails> {
    let bridges = state.snapshot.topology.iter_nodes(Role::Bridge);
    let reports =
        Vec::from_iter(bridges.filter_map(|node| Some((node, state.bridges.get_report(node.id)?))));
    let lines = state.snapshot.collect_lines();
    lines.iter().map(|slots| describe_line(state, slots, &reports)).collect()
}

fn describe_line(
    state: &NodeState,
    slots: &[SlotUser],
    reports: &[(&Node, Arc<BridgeReport>)],
) -> LineDetails {
    let (user, line) = (slots[0].user, &slots[0].slot.line);
    let target = state.snapshot.find_target_name(line.target);
    let holder =
        reports.iter().find_map(|(node, report)| Some((*node, report.radios.get(&user.id)?)));
    let describe_problem = |node: &Node, problem: &str| format!("{}: {problem}", node.name);
    let problem = match (&line.radio, holder) {
        _ if target.is_none() => Some("its channel or user has been removed".into()),
        _ if reports.is_empty() => Some("no bridge is reachable".into()),
        (Some(_), Some((node, fault))) => fault.as_ref().map(|fault| describe_problem(node, fault)),
        (Some(_), None) => {
            let cause = reports.iter().find_map(|(node, report)| {
                Some(describe_problem(node, report.radio_problem.as_ref()?))
            });
            Some(cause.unwrap_or("no bridge runs it".into()))
        }
        (None, _) => {
            let causes = reports.iter().map(|(node, report)| {
                let draining = report.is_draining.then_some("it is draining");
                Some(describe_problem(node, report.telephone_problem.as_deref().or(draining)?))
            });
            causes.collect::<Option<Vec<_>>>().map(|causes| causes.join("; "))
        }
    };
    let calls = slots.iter().filter_map(|SlotUser { user, slot }| {
        let call = slot.call.as_ref().filter(|call| !call.is_dropped)?;
        let report = reports.iter().find(|(node, _)| node.id.0 == call.bridge);
        let is_answered = report.is_some_and(|(_, report)| {
            report.calls.contains_key(&user.id) && !report.dialling_users.contains(&user.id)
        });
        Some(LineCallDetails {
            user: user.name.to_string(),
            number: call.number.clone(),
            name: call.name.clone(),
            outgoing: call.is_outgoing,
            dialling: call.is_outgoing && !is_answered,
            muted: user.muted,
            target: state.snapshot.find_target_name(call.target),
            bridge: state.get_node_name(NodeId(call.bridge)),
        })
    });
    LineDetails {
        name: line.name.clone(),
        extension: line.extension.clone(),
        channel: line.target.channel.and(target.clone()),
        user: line.target.user.and(target),
        max_calls: slots.iter().filter(|entry| !entry.slot.is_for_emergencies()).count() as u32,
        talk_key: line.has_talk_key,
        emergency_number: line.emergency_number.clone(),
        evacuations: !line.ignores_evacuations,
        radio: line.radio.clone(),
        active_bridge: holder.map(|(node, _)| node.name.to_string()),
        problem,
        calls: calls.collect(),
        last_dial_failure: (reports.iter())
            .find_map(|(_, report)| report.dial_failures.get(&line.name).cloned()),
    }
}

pub fn check_lines(state: &NodeState, problems: &mut Vec<Problem>) {
    problems.extend(describe_lines(state).into_iter().filter_map(|line| {
        let kind = if line.radio.is_some() { "Radio" } else { "Telephone" };
        let message = match line.problem {
            Some(problem) => format!("{kind} line {:?} is dead: {problem}.", line.name),
            None => {
                let error = select_bridge(state, &line.emergency_number?, None).err()?;
                format!("{kind} line {:?} cannot ring for an emergency: {error}.", line.name)
            }
        };
        Some(Problem::new(ProblemKind::BridgeLineDead, &line.name, message))
    }));
}
