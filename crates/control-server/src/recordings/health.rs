//! The recorders' part of the cluster's status.

use quayvox_api::types::{Problem, ProblemKind};
use quayvox_routing::{NodeId, Role};

use crate::state::NodeState;

/// Returns each problem of `node`, as the predicate of a sentence; none unless it is a recorder.
pub fn collect_recorder_problems(state: &NodeState, node: NodeId) -> Vec<(ProblemKind, String)> {
    let (reports, mut problems) = (state.recorders.load(), Vec::new());
    let Some(health) = reports.get(&node) else { return problems };
    let remedy = "free some space, or lower recorder.retention_days";
    problems.extend(match &health.write_error {
        Some(_) if health.is_full => Some((
            ProblemKind::RecorderDiskFull,
            format!("has a full disk, and records nothing; {remedy}"),
        )),
        Some(error) => Some((ProblemKind::DiskFailing, format!("cannot write its disk ({error})"))),
        None => health.is_nearly_full.then(|| {
            let free_mb = health.free_bytes / 1_000_000;
            let predicate = format!("has {free_mb} MB left, for less than 6 hours; {remedy}");
            (ProblemKind::RecorderDiskLow, predicate)
        }),
    });
    if health.has_found_damage {
        let predicate =
            "found altered or damaged recordings; run `quayvox recorder --verify` there";
        problems.push((ProblemKind::DiskDamaged, predicate.into()));
    }
    if health.is_backfilling {
        let predicate = "is copying older recordings from its partner; keep that one until it ends";
        problems.push((ProblemKind::NodeRecovering, predicate.into()));
    }
    let topology = state.get_topology();
    let missing = topology.iter_nodes(Role::Relay).filter(|relay| {
        health.silent_relays.contains(&relay.id.0)
            && state.soft.get_relay_report(relay.id).is_some()
    });
    let names = Vec::from_iter(missing.map(|relay| &*relay.name)).join(", ");
    if !names.is_empty() {
        problems.push((ProblemKind::RecorderDisconnected, format!("gets nothing from {names}")));
    }
    problems
}

/// Members are told that their channel is recorded, so it must not go unrecorded in silence.
pub fn check_recorder_count(state: &NodeState) -> Option<Problem> {
    let has_recorder = state.get_topology().iter_nodes(Role::Recorder).next().is_some();
    let message = "Channels are set to be recorded, but the cluster has no recorder.";
    (!has_recorder && state.snapshot.iter_channels().any(|channel| channel.recorded))
        .then(|| Problem::new(ProblemKind::NoRecorder, "cluster", message.into()))
}
