//! The thread that writes the credentials file, checks the credentials, and calls the API.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant, SystemTime};

use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_protocol::transport::{ConnectionId, Identity};
use quayvox_routing::Topology;
use quayvox_routing::operation::RotateAuthority;

use super::file::{CredentialsFile, PendingCheck};
use super::{ControlApi, Error, Output, ServiceMessage};
use crate::pki::NODE_CERTIFICATE_LIFETIME;

/// The control group decides whether a renewal is due, so a device with a wrong clock renews too.
const CHECK_INTERVAL: Duration = Duration::from_hours(1);
const MOVE_REPORT_INTERVAL: Duration = Duration::from_secs(5);
const CLOCK_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Also the time that a relay has to answer.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The first failures are routine: an election, or a relay that answers late.
const MIN_LOGGED_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// Spreads the checks of headsets that start together.
const MAX_HEADSET_START_DELAY: Duration = Duration::from_secs(10);
const MAX_CHECK_DELAY: Duration = Duration::from_secs(1);
/// A headset that gets no prompt checks within this time of a step of a rotation.
const MAX_UNPROMPTED_DELAY: Duration = Duration::from_mins(10);
/// Merges a series of topology changes into one write, and forwarded checks into one connection.
const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// Further forwarded checks are dropped; their headsets retry.
const MAX_BATCH_SIZE: usize = 256;

pub(super) enum Input {
    Topology(Arc<Topology>),
    /// A headset's link is up, after it was down.
    LinkRestored,
    /// A relay asks this device to check now.
    Prompt(RotateAuthority),
    /// A relay's answer to this headset's check.
    Answer(Result<CredentialsUpdate, String>),
    /// A headset's check, which this relay forwards.
    Forward(ConnectionId, CredentialsCheck),
    /// Asks the control nodes for their topology.
    FetchTopology,
    /// See `Renewal::report_address`.
    Address(SocketAddr),
}

pub(super) struct Worker {
    file: CredentialsFile,
    identity: Identity,
    control_api: Option<&'static dyn ControlApi>,
    outputs: Sender<Output>,
    /// The check that a relay has not answered yet.
    pending: Option<PendingCheck>,
    prompted_step: Option<RotateAuthority>,
    next_check_at: Instant,
    next_save_at: Instant,
    /// `None` unless the last check has failed or is pending.
    retry_delay: Option<Duration>,
    /// Since when the local clock has called for a renewal.
    due_since: Option<Instant>,
    /// This node's address, until the topology has it.
    moved_address: Option<SocketAddr>,
}

impl Worker {
    pub fn new(
        file: CredentialsFile,
        identity: Identity,
        control_api: Option<&'static dyn ControlApi>,
        outputs: Sender<Output>,
    ) -> Self {
        let max_delay = match identity {
            Identity::Headset { .. } => MAX_HEADSET_START_DELAY,
            _ => MAX_CHECK_DELAY * (1 + file.credentials.topology.nodes.len() as u32 / 16),
        };
        Self {
            file,
            identity,
            control_api,
            outputs,
            pending: None,
            prompted_step: None,
            next_check_at: draw_time(max_delay) + MAX_CHECK_DELAY,
            next_save_at: Instant::now(),
            retry_delay: None,
            due_since: None,
            moved_address: None,
        }
    }

    pub fn run_until_disconnected(mut self, inputs: &Receiver<Input>) {
        let mut first_input = None;
        loop {
            std::thread::sleep(BATCH_INTERVAL);
            let mut forwarded = Vec::new();
            let mut batch = Vec::from_iter(first_input.into_iter().chain(inputs.try_iter()));
            // Requests accumulate while a fetch blocks.
            batch.dedup_by(|next, last| {
                matches!((next, last), (Input::FetchTopology, Input::FetchTopology))
            });
            for input in batch {
                self.handle_input(input, &mut forwarded);
            }
            self.save_file();
            self.check_if_due();
            self.forward_checks(forwarded);
            let timeout = CLOCK_POLL_INTERVAL.min(self.next_check_at - Instant::now());
            first_input = match inputs.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return,
                result => result.ok(),
            };
        }
    }

    fn handle_input(
        &mut self,
        input: Input,
        forwarded: &mut Vec<(ConnectionId, CredentialsCheck)>,
    ) {
        match input {
            Input::Topology(topology) => {
                let previous = &self.file.credentials.topology;
                let is_new_step = topology.rotation != previous.rotation;
                if is_new_step && matches!(self.identity, Identity::Headset { .. }) {
                    self.next_check_at = self.next_check_at.min(draw_time(MAX_UNPROMPTED_DELAY));
                    // A headset checks at each start, so the step alone needs no write.
                    if (&topology.nodes, &topology.sites) == (&previous.nodes, &previous.sites) {
                        self.file.credentials.topology = topology;
                        return;
                    }
                } else if is_new_step {
                    self.restart_check(draw_time(MAX_CHECK_DELAY));
                }
                self.file.set_topology(topology);
                self.moved_address = self.moved_address.filter(|address| self.is_moved(*address));
            }
            Input::Address(address) if self.is_moved(address) => {
                self.moved_address = Some(address);
                self.restart_check(Instant::now());
            }
            Input::Address(_) => {}
            Input::Prompt(step) => {
                if self.prompted_step.replace(step) != self.prompted_step {
                    self.restart_check(Instant::now());
                }
            }
            Input::LinkRestored if self.retry_delay.is_some() => {
                self.next_check_at =
                    self.next_check_at.min(draw_time(MIN_RETRY_DELAY) + MIN_RETRY_DELAY);
            }
            Input::LinkRestored => {}
            Input::Answer(answer) => {
                let Some(pending) = self.pending.take() else { return };
                if !self.finish_check(&pending, answer.map_err(Error::from)) {
                    self.pending = Some(pending);
                }
            }
            Input::Forward(connection, check) => {
                forwarded.extend((forwarded.len() < MAX_BATCH_SIZE).then_some((connection, check)))
            }
            Input::FetchTopology => {
                if let Some(api) = self.control_api
                    && let Ok(topology) = api.fetch_topology(
                        &self.collect_api_addresses(true),
                        &self.file.credentials.tls,
                    )
                {
                    let _ = self.outputs.send(Output::Topology(topology.into()));
                }
            }
        }
    }

    fn is_moved(&self, address: SocketAddr) -> bool {
        let mut nodes = self.file.credentials.topology.nodes.values();
        let own = nodes.find(|node| Identity::from(*node) == self.identity);
        own.is_some_and(|node| node.host.is_some() && node.address != address)
    }

    fn restart_check(&mut self, check_at: Instant) {
        (self.next_check_at, self.retry_delay, self.pending) = (check_at, None, None);
    }

    fn save_file(&mut self) {
        if Instant::now() >= self.next_save_at
            && let Err(error) = self.file.save_changes()
        {
            tracing::warn!("{error}");
            self.next_save_at = Instant::now() + MAX_RETRY_DELAY;
        }
    }

    /// Returns whether the local clock is past half of the certificate's lifetime, or before it.
    fn is_due_by_clock(&self) -> bool {
        let now = SystemTime::now();
        self.file.credentials.tls.parse_subject().is_ok_and(|subject| {
            subject.is_renewal_due(now)
                || now + NODE_CERTIFICATE_LIFETIME + CHECK_INTERVAL < subject.expires_at
        })
    }

    fn check_if_due(&mut self) {
        let is_due = self.is_due_by_clock();
        let has_become_due = is_due && self.due_since.is_none();
        self.due_since = is_due.then(|| self.due_since.unwrap_or_else(Instant::now));
        if Instant::now() < self.next_check_at && !has_become_due {
            return;
        }
        // A rotation proceeds once a check reports new credentials, so they must be durable.
        if !self.file.is_saved && !is_due {
            self.next_check_at = self.next_save_at;
            return;
        }
        let is_headset = matches!(self.identity, Identity::Headset { .. });
        let has_relay_failed = self.pending.is_some();
        // A repeated check also accepts a late answer to its first attempt.
        match self.pending.take().map_or_else(|| self.file.start_check(), Ok) {
            Ok(mut pending) => {
                pending.check.moved_address = self.moved_address;
                if (!is_headset || has_relay_failed)
                    && self.finish_check(&pending, self.request_update(&pending.check))
                {
                    return;
                } else if is_headset {
                    let _ = self.outputs.send(Output::SendCheck(pending.check.clone()));
                    self.pending = Some(pending);
                }
            }
            Err(error) => tracing::error!(%error, "cannot create a renewal request"),
        }
        let delay =
            self.retry_delay.map_or(MIN_RETRY_DELAY, |delay| MAX_RETRY_DELAY.min(delay * 3 / 2));
        (self.next_check_at, self.retry_delay) = (Instant::now() + delay, Some(delay));
    }

    /// Returns whether `answer` is valid.
    fn finish_check(
        &mut self,
        pending: &PendingCheck,
        answer: Result<CredentialsUpdate, Error>,
    ) -> bool {
        let result = answer.and_then(|update| self.file.apply_update(pending, update));
        match &result {
            Ok(true) => {
                tracing::info!("renewed the credentials");
                self.save_file();
                let _ = self.outputs.send(Output::Credentials(self.file.credentials.tls.clone()));
                // The next check reports them.
                self.next_check_at = Instant::now() + BATCH_INTERVAL;
            }
            // The cluster's time may be just behind the local clock, so the interval starts short.
            Ok(false) => {
                let delay = self.due_since.map_or(CHECK_INTERVAL, |since| since.elapsed());
                let max_delay = self.moved_address.map_or(CHECK_INTERVAL, |_| MOVE_REPORT_INTERVAL);
                self.next_check_at = Instant::now() + delay.clamp(MIN_RETRY_DELAY, max_delay);
            }
            Err(error) if self.retry_delay >= Some(MIN_LOGGED_RETRY_DELAY) => {
                tracing::warn!(%error, "cannot renew the certificate")
            }
            Err(error) => tracing::debug!(%error, "cannot check the credentials"),
        }
        self.retry_delay.take_if(|_| result.is_ok());
        result.is_ok()
    }

    fn request_update(&self, check: &CredentialsCheck) -> Result<CredentialsUpdate, Error> {
        let addresses =
            self.collect_api_addresses(self.retry_delay.is_some() || self.moved_address.is_some());
        // At first only one control node has a new CA's key, so a control node asks each.
        let group_size = if matches!(self.identity, Identity::Control(_)) { 1 } else { usize::MAX };
        let mut last_error = Error::from("no control node has an api_address");
        for group in addresses.chunks(group_size) {
            match self.send_checks(group, std::slice::from_ref(check))?.remove(0) {
                Ok(update) => return Ok(update),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    fn forward_checks(&self, forwarded: Vec<(ConnectionId, CredentialsCheck)>) {
        let (connections, checks): (Vec<_>, Vec<_>) = forwarded.into_iter().unzip();
        if checks.is_empty() {
            return;
        }
        let send_checks =
            |addresses: &[_]| self.send_checks(addresses, &checks).unwrap_or_default();
        let listed = self.collect_api_addresses(false);
        let mut results = send_checks(&listed);
        if results.iter().all(Result::is_err)
            && let resolved = self.collect_api_addresses(true)
            && resolved != listed
        {
            results = send_checks(&resolved);
        }
        for (connection, result) in connections.into_iter().zip(results) {
            let answer = ServiceMessage::Answer(result.map_err(|error| error.to_string()));
            let _ = self.outputs.send(Output::Reply(connection, answer));
        }
    }

    fn collect_api_addresses(&self, uses_dns: bool) -> Vec<SocketAddr> {
        super::collect_api_addresses(&self.file.credentials.topology, uses_dns)
    }

    fn send_checks(
        &self,
        addresses: &[SocketAddr],
        checks: &[CredentialsCheck],
    ) -> Result<Vec<Result<CredentialsUpdate, Error>>, Error> {
        let api = self.control_api.ok_or("no relay has answered")?;
        api.check_credentials(addresses, &self.file.credentials.tls, checks)
    }
}

fn draw_time(max_delay: Duration) -> Instant {
    Instant::now() + rand::random_range(Duration::ZERO..max_delay)
}
