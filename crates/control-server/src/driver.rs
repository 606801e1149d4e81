//! The thread that owns the state machine.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use jiff::Timestamp;
use quayvox_control::{
    AlertRecorder, Control, EvacuationRecorder, Event, HeadsetRequests, JobResult, Outcome,
    RequestId,
};
use quayvox_node::{Clock, EventLoop, JobPool, Renewal};
use quayvox_protocol::distribution::{RelayReport, RelayToControl};
use quayvox_routing::{NodeId, Role, Snapshot};
use tokio::sync::oneshot;

use crate::archive_status::ArchiveStatus;
use crate::handle::{ControlHandle, Input};
use crate::soft_state::SoftStateThread;
use crate::state::NodeState;

const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(100);
/// A large change is compressed while it is prepared, or while a checkpoint is encoded.
const BACKGROUND_THREAD_COUNT: usize = 2;

pub struct Driver {
    control: Control,
    alerts: AlertRecorder,
    evacuations: EvacuationRecorder,
    headset_requests: HeadsetRequests,
    clock: Clock,
    event_loop: EventLoop,
    renewal: Renewal,
    jobs: JobPool<JobResult>,
    soft_state: SoftStateThread,
    inputs: mpsc::Receiver<Input>,
    replies: HashMap<RequestId, oneshot::Sender<Outcome>>,
    evicted_snapshots: Vec<Snapshot>,
    state: NodeState,
    published_state: Arc<ArcSwap<NodeState>>,
}

impl Driver {
    pub fn new(
        mut control: Control,
        clock: Clock,
        event_loop: EventLoop,
        renewal: Renewal,
        state: NodeState,
    ) -> io::Result<(Self, ControlHandle)> {
        control.offload_jobs();
        let jobs = JobPool::spawn(&event_loop.get_waker(), BACKGROUND_THREAD_COUNT)?;
        let soft_state = SoftStateThread::spawn(state.soft.clone(), event_loop.get_waker())?;
        let (sender, inputs) = mpsc::channel();
        let published_state = Arc::<ArcSwap<NodeState>>::default();
        let handle = ControlHandle::new(sender, event_loop.get_waker(), published_state.clone());
        let replies = HashMap::new();
        let mut driver = Self {
            control,
            alerts: AlertRecorder::new(rand::random()),
            evacuations: EvacuationRecorder::new(rand::random()),
            headset_requests: HeadsetRequests::default(),
            clock,
            event_loop,
            renewal,
            jobs,
            soft_state,
            inputs,
            replies,
            evicted_snapshots: Vec::new(),
            state,
            published_state,
        };
        driver.publish_outputs();
        Ok((driver, handle))
    }

    pub fn run_until(mut self, is_finished: impl Fn() -> bool) -> io::Result<()> {
        let mut next_housekeeping_at = Instant::now();
        while !is_finished() {
            while let Ok(input) = self.inputs.try_recv() {
                self.handle_input(input);
            }
            while let Some(result) = self.jobs.poll_result() {
                self.control.handle_job_result(self.clock.now(), result);
            }
            while let Some(job) = self.control.poll_job() {
                self.jobs.submit_job(job.is_urgent(), || job.run());
            }
            self.publish_outputs();
            if Instant::now() >= next_housekeeping_at {
                next_housekeeping_at = Instant::now() + HOUSEKEEPING_INTERVAL;
                self.run_housekeeping();
            }
            self.event_loop.run_once(&mut self.control, HOUSEKEEPING_INTERVAL)?;
        }
        self.event_loop.shut_down();
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        let now = self.clock.now();
        match input {
            Input::Submit(request, reply) => {
                self.replies.insert(self.control.submit(now, *request), reply);
            }
            Input::Read(reply) => {
                self.replies.insert(self.control.submit_read(now), reply);
            }
            Input::AcknowledgeAlert { id, dispatcher_name } => {
                let time_ms = self.state.clock.get_time().as_millisecond();
                self.alerts.acknowledge_alert(&mut self.control, time_ms, id, &dispatcher_name);
            }
            Input::Evacuation { actor, request } => {
                let times = (now, self.state.clock.get_time().as_millisecond());
                self.evacuations.submit_request(&mut self.control, times, &actor, request);
            }
            Input::SetArchiveStatus(status) => {
                self.state.archive_status = status;
                self.control.set_archive_failing(status != ArchiveStatus::Healthy);
            }
            Input::RequestChecks(requests) => {
                Renewal::request_checks(now, self.event_loop.get_transport(), &requests)
            }
            Input::MergeSightings(others) => {
                self.soft_state.submit_edit(move |soft| soft.sightings.merge_sightings(others))
            }
            Input::ForceRecovery => {
                self.control.force_recovery(now, crate::backup::get_min_lineage())
            }
            Input::BeginShutdown => {
                self.state.is_shutting_down = true;
                self.control.transfer_leadership(now);
            }
        }
    }

    /// Publishes the state before the responses, so that a handler sees what it was told.
    fn publish_outputs(&mut self) {
        let mut responses: Vec<_> = std::iter::from_fn(|| self.control.poll_response()).collect();
        while let Some(event) = self.control.poll_event() {
            self.handle_event(event);
        }
        let times = (self.clock.now(), self.state.clock.get_time().as_millisecond());
        responses.retain(|response| {
            !self.alerts.handle_response(response.id)
                && !self.evacuations.handle_response(response.id)
                && !self.headset_requests.handle_response(&mut self.control, times, response)
        });
        self.alerts.synchronize(
            &mut self.control,
            self.clock.now(),
            self.state.clock.get_time().as_millisecond(),
        );
        self.state.unlogged_alerts = self.alerts.get_unlogged().clone();
        self.state.soft = self.soft_state.get_state();
        self.evacuations.synchronize(&mut self.control, times, |subject, site| {
            let sighting = self.state.soft.sightings.find_sighting(subject)?;
            sighting.bssid.filter(|_| sighting.site == site)
        });
        self.state.known_evacuations = self.evacuations.get_known().clone();
        self.state.status = self.control.get_status();
        self.state.replicated = self.control.get_state().clone();
        let cache = &mut self.state.snapshot_cache;
        self.evicted_snapshots
            .extend(cache.record_large_change(Instant::now(), &self.state.replicated));
        self.evicted_snapshots.extend(cache.anticipate_change(self.control.get_preparing_size()));
        self.state.revocation_preview = self.control.get_revocation_preview().cloned();
        self.state.soft.routes = self.state.replicated.snapshot.clone();
        self.update_clock();
        self.state.evidence = self.control.capture_evidence();
        self.state.accepts_requests = self.control.is_ready();
        self.published_state.store(Arc::new(self.state.clone()));
        for response in responses {
            if let Some(reply) = self.replies.remove(&response.id) {
                // The client may have disconnected.
                let _ = reply.send(response.outcome);
            }
        }
    }

    fn update_clock(&mut self) {
        let NodeState { clock, status, replicated, .. } = &mut self.state;
        let (now, time_ms) = (clock.monotonic.now(), Timestamp::now().as_millisecond());
        let min_time_ms = replicated.audit.last().map_or(0, |record| record.time_ms);
        clock.update_estimate(now, (status.node, time_ms), status.voters.len(), min_time_ms);
        clock.confirm_estimate(now, &status.voters);
        self.control.set_wall_clock(time_ms);
        self.control.set_cluster_time(self.clock.now(), clock.get_time().as_millisecond());
    }

    fn record_relay_clock(&mut self, relay: NodeId, message: &RelayToControl) {
        let NodeState { clock, replicated, .. } = &mut self.state;
        let topology = &replicated.snapshot.topology;
        if let RelayToControl::Status(RelayReport { wall_clock_ms: Some(time_ms), .. }) = message
            && clock.get_majority_time().is_none()
            && let Some((host, site)) =
                topology.nodes.get(&relay).map(|relay| (relay.address.ip(), relay.site))
            && topology.iter_nodes(Role::Control).all(|node| node.address.ip() != host)
        {
            for node in topology.iter_nodes(Role::Control) {
                clock.control_sites.insert(node.id, node.site);
            }
            let relays = topology.iter_nodes(Role::Relay);
            let enrolled = relays.filter(|relay| !replicated.unenrolled_nodes.contains(&relay.id));
            clock.relay_sites = enrolled.map(|relay| relay.site).collect();
            clock.record_relay_sample(clock.monotonic.now(), (host, site), *time_ms);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::RelayMessage { relay, message } => {
                self.record_relay_clock(relay, &message);
                let time_ms = self.state.clock.get_time().as_millisecond();
                self.alerts.handle_relay_message(&mut self.control, time_ms, relay, &message);
                let times = (self.clock.now(), time_ms);
                self.evacuations.handle_relay_message(&mut self.control, times.0, relay, &message);
                self.headset_requests.handle_relay_message(
                    &mut self.control,
                    times,
                    relay,
                    &message,
                );
                self.soft_state.submit_edit(move |soft| {
                    soft.handle_message(Instant::now(), Timestamp::now(), relay, message)
                });
            }
            Event::PeerClock { node, time_ms } => {
                let clock = &mut self.state.clock;
                clock.record_peer_sample(clock.monotonic.now(), node, time_ms);
            }
            Event::DuplicateRelay { relay, address } => {
                self.soft_state.submit_edit(move |soft| {
                    soft.duplicate_relays.insert(relay, (address, Instant::now()));
                });
            }
            Event::AuditSegmentDisplaced(segment) => {
                self.state.displaced_segments.push_segment(segment)
            }
            Event::RelayLost { relay } => {
                self.soft_state.submit_edit(move |soft| soft.mark_unreachable(relay))
            }
            _ => {}
        }
    }

    fn run_housekeeping(&mut self) {
        let NodeState { replicated, status, snapshot_cache, transport, .. } = &mut self.state;
        let topology = &replicated.snapshot.topology;
        let snapshot = replicated.snapshot.clone();
        self.soft_state.submit_edit(move |soft| {
            soft.remove_expired(Instant::now(), &snapshot.topology);
            soft.sightings.remove_unknown_users(&snapshot);
            soft.quality.mark_running(Timestamp::now());
            soft.record_outages(Instant::now(), Timestamp::now(), &snapshot.topology);
        });
        let evicted = snapshot_cache.record_snapshot(Instant::now(), &replicated.snapshot);
        // No published state shares the earlier ones by now.
        let evicted = std::mem::replace(&mut self.evicted_snapshots, evicted);
        if !evicted.is_empty() {
            self.jobs.run_in_background(|| drop(evicted));
        }
        // A removed node may stay a voter for a while, and restarts only if its credentials list it.
        if topology.nodes.contains_key(&status.node) || !status.voters.contains(&status.node) {
            self.renewal.synchronize(self.clock.now(), topology, self.event_loop.get_transport());
        }
        *transport = self.event_loop.get_transport().get_statistics();
    }
}
