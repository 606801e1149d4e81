//! A recorder's process. Its store is a list in memory, which survives a crash.

use std::collections::BTreeMap;

use quayvox_evidence::{Burst, assemble_bursts, find_site_holes};
use quayvox_harness::history::{RecordingRecord, StoredBurst};
use quayvox_harness::time::Interval;
use quayvox_protocol::diskless::Diskless;
use quayvox_protocol::recording::Evidence;
use quayvox_protocol::transport::ConnectionId;
use quayvox_recorder::{Job, JobResult, Recorder, StoreHealth};
use quayvox_routing::{Role, UserId};

use super::*;

pub struct RecorderProgram {
    machine: Diskless<Recorder>,
    has_wall_clock: bool,
}

impl Program for RecorderProgram {
    type Machine = Diskless<Recorder>;

    fn get_identity(node: NodeId) -> Identity {
        Identity::Recorder(node)
    }

    fn start(environment: &Environment, _: DiskState, _: u64, now: LocalTime) -> Self {
        let recorder = Recorder::new(environment.node, environment.topology.clone(), now, 0);
        Self { machine: Diskless(recorder), has_wall_clock: false }
    }

    fn get_machine(&mut self) -> &mut Self::Machine {
        &mut self.machine
    }

    fn handle_packet(&mut self, _: HarnessTime, _: Packet, _: &mut Shell) {}

    fn handle_sigterm(&mut self, _: LocalTime) {}

    fn flush_output(
        &mut self,
        now: HarnessTime,
        shell: &mut Shell,
        environment: &mut Environment,
    ) -> bool {
        let recorder = &mut self.machine.0;
        if !std::mem::replace(&mut self.has_wall_clock, true) {
            let local_time = shell.clock.to_local(now);
            recorder.confirm_time(ConnectionId(0), local_time, local_time, now.0 as i64 / 1000);
        }
        while let Some(Job::Write { evidence, .. }) = recorder.poll_job() {
            environment.evidence.append_records(evidence);
            recorder.handle_job_result(JobResult::Written(StoreHealth::default()));
        }
        false
    }
}

/// Returns what an export of the whole run would show; `None` without recorders.
pub fn collect_recording<'a>(
    recorders: impl Iterator<Item = &'a mut Server<RecorderProgram>>,
    now: HarnessTime,
) -> Option<RecordingRecord> {
    let (mut evidence, mut topology) = (Evidence::default(), None);
    for Server { environment, .. } in recorders {
        evidence.append_records(std::mem::take(&mut environment.evidence));
        topology = Some(environment.topology.clone());
    }
    evidence.merge_coverage();
    let mut sites = BTreeMap::<_, Vec<_>>::new();
    for relay in topology?.iter_nodes(Role::Relay) {
        sites.entry(relay.site).or_default().push(relay.id.0);
    }
    let interval = 0..now.0 as i64 / 1000;
    let holes =
        sites.values().flat_map(|relays| find_site_holes(&evidence.coverage, relays, &interval));
    let convert_time = |time_ms| HarnessTime(time_ms as u64 * 1000);
    Some(RecordingRecord {
        bursts: assemble_bursts(&evidence).iter().map(describe_burst).collect(),
        holes: holes
            .map(|hole| Interval { start: convert_time(hole.start), end: convert_time(hole.end) })
            .collect(),
    })
}

fn describe_burst(burst: &Burst) -> StoredBurst {
    let mut listeners = burst.collect_reporting_users();
    listeners.remove(&burst.source.talker);
    let get_receipt = |user| {
        let counts = burst.count_played(user)?;
        Some((UserId(user), counts.played_count - counts.inaudible_count))
    };
    StoredBurst {
        talker: UserId(burst.source.talker),
        stream: burst.source.stream,
        first_sequence: burst.first_sequence,
        frame_count: burst.frame_count,
        has_known_end: burst.has_known_end(),
        has_audio: burst.has_audio,
        gaps: burst.collect_gaps(),
        receipts: listeners.into_iter().filter_map(get_receipt).collect(),
    }
}
