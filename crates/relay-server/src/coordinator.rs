//! The thread that drives the coordinator: QUIC, the disk and the workers' commands.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use quayvox_node::quic::Statistics;
use quayvox_node::{Clock, EventLoop, JobPool, Renewal};
use quayvox_protocol::machine::Timed;
use quayvox_relay::{Coordinator, JobResult, RelayEvent, RelayStatus, WorkerEvent};
use quayvox_routing::Topology;

use crate::kernel_limits::KernelLimitMonitor;
use crate::load::BusyMeter;
use crate::mailbox::Mailbox;
use crate::revision_log::RevisionLog;
use crate::wake_limiter::{WakeLimiter, read_thread_cpu_time};
use crate::worker::WorkerInput;

/// Bounds the delay of a signal that another thread has handled.
const MAX_WAIT: Duration = Duration::from_millis(500);

pub(crate) enum CoordinatorInput {
    Event(WorkerEvent),
    GatewayCertificateHashes(Vec<quayvox_gateway::CertificateHash>),
    Report(mpsc::Sender<CoordinatorReport>),
}

pub(crate) struct CoordinatorReport {
    pub status: RelayStatus,
    pub transport: Statistics,
}

pub(crate) struct CoordinatorThread {
    pub coordinator: Coordinator,
    pub clock: Clock,
    pub event_loop: EventLoop,
    pub jobs: JobPool<JobResult>,
    pub inputs: Mailbox<CoordinatorInput>,
    pub workers: Vec<Mailbox<WorkerInput>>,
    pub revision_log: Option<RevisionLog>,
    pub renewal: Renewal,
    pub wake_limiter: WakeLimiter,
    pub kernel_limits: KernelLimitMonitor,
    pub busy_meter: BusyMeter,
    /// The topology of the last applied snapshot.
    pub topology: Arc<Topology>,
}

impl CoordinatorThread {
    /// Starts a drain once `shutdown_flag` is set, and returns when the drain is complete.
    pub fn run_until_drained(mut self, shutdown_flag: &AtomicBool) -> anyhow::Result<()> {
        let mut is_draining = false;
        loop {
            let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
            self.coordinator.set_wall_clock(self.clock.now(), unix_time.as_millis() as i64);
            if !is_draining && shutdown_flag.load(Ordering::Relaxed) {
                is_draining = true;
                tracing::info!("draining before exit");
                self.coordinator.start_drain(self.clock.now());
            }
            if let Some(limits) = self.kernel_limits.sample_limits(self.clock.now()) {
                self.coordinator.set_kernel_limits(limits);
            }
            if let Some(percent) = self.busy_meter.sample_percent(self.clock.now()) {
                self.coordinator.set_busy_percent(percent);
            }
            self.exchange_jobs();
            self.exchange_with_workers();
            while let Some(event) = self.coordinator.poll_event() {
                if matches!(event, RelayEvent::Drained) {
                    tracing::info!("drained");
                    self.event_loop.shut_down();
                    return Ok(());
                }
                self.handle_event(event);
            }
            self.renewal.synchronize(
                self.clock.now(),
                &self.topology,
                self.event_loop.get_transport(),
            );
            self.limit_wake_ups();
            self.event_loop.run_once(&mut self.coordinator, MAX_WAIT)?;
        }
    }

    fn limit_wake_ups(&mut self) {
        let now = self.clock.now();
        let delay = self.wake_limiter.compute_delay(now, read_thread_cpu_time());
        // The transport's timer is due while clients wait to be accepted.
        if self.event_loop.get_transport().poll_timeout().is_none_or(|deadline| deadline > now) {
            std::thread::sleep(delay);
        }
    }

    fn exchange_jobs(&mut self) {
        while let Some(result) = self.jobs.poll_result() {
            self.coordinator.handle_job_result(self.clock.now(), result);
        }
        while let Some(job) = self.coordinator.poll_job() {
            self.jobs.submit_job(job.is_urgent(), || job.run());
        }
    }

    fn exchange_with_workers(&mut self) {
        while let Some(input) = self.inputs.pop_input() {
            match input {
                CoordinatorInput::Event(event) => {
                    self.coordinator.handle_worker_event(self.clock.now(), event)
                }
                CoordinatorInput::GatewayCertificateHashes(hashes) => {
                    self.coordinator.set_gateway_certificate_hashes(hashes)
                }
                CoordinatorInput::Report(reply) => {
                    let _ = reply.send(CoordinatorReport {
                        status: self.coordinator.get_status(),
                        transport: self.event_loop.get_transport().get_statistics(),
                    });
                }
            }
        }
        while let Some((index, command)) = self.coordinator.poll_worker_command() {
            self.workers[index].send(WorkerInput::Command(command));
        }
    }

    fn handle_event(&mut self, event: RelayEvent) {
        match event {
            RelayEvent::RevisionApplied {
                snapshot,
                intermediate_revisions,
                source,
                is_current,
            } => {
                tracing::debug!(revision = %snapshot.revision, ?source, "revision applied");
                self.wake_limiter
                    .record_revisions(self.clock.now(), intermediate_revisions.len() + 1);
                self.topology = snapshot.topology.clone();
                if let Some(log) = &mut self.revision_log {
                    let revisions = intermediate_revisions
                        .into_iter()
                        .chain([(snapshot.revision, snapshot.hash)]);
                    log.append_revisions(revisions, source, is_current);
                }
            }
            RelayEvent::PeerRoamed { connection, address } => {
                let transport = self.event_loop.get_transport();
                transport.redirect_connection(self.clock.now(), connection, address);
            }
            RelayEvent::BecameCurrent => tracing::info!("caught up with the cluster"),
            _ => {}
        }
    }
}
