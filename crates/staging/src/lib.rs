//! Sends a large change to each node ahead of its commit, so that no small change waits behind it on
//! a slow line. See `journal/large-changes.md`.
//!
//! [`Staging`] sits between a state machine and its transport. A node that holds a payload offers
//! it. The receiver fetches it, in the background, from the first node that offered it, its
//! *parent*, and offers it in turn. It reports to its parent that it is ready once its own work on
//! the payload is done, and each node that it made an offer is ready or silent.
//!
//! Any bulk message to a node that holds a payload then refers to the payload's bytes instead of
//! repeating them, and is restored on arrival. So logs and deltas keep their formats, and a node
//! that has missed a payload only costs time.

mod message;
mod payload;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transfer::MAX_UNPACED_SIZE;
use quayvox_protocol::transport::{ConnectionId, TransportCommand, TransportEvent};

use message::{Body, Progress};
use payload::MAX_PAYLOAD_SIZE;
pub use payload::{Payload, PayloadId};

/// With its headers, a chunk fills one QUIC packet.
const CHUNK_SIZE: usize = 1100;
/// A node fetches no further payload while it has this many, or this many bytes of them.
const MAX_PAYLOAD_COUNT: usize = 256;
const MAX_TOTAL_SIZE: usize = 128 << 20;
const MAX_NESTING_DEPTH: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);
/// Nobody waits longer for a node that reports no progress.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long with no chunk, a node fetches from another source.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// A payload stays in use this long after its release, while the committed change travels on.
const RETIREMENT_DELAY: Duration = Duration::from_secs(2);
const MAX_LIFETIME: Duration = Duration::from_secs(60);

pub enum StagingEvent {
    /// The owner must pass the result of [`Payload::decompress`] to [`Staging::insert_payload`].
    Received(PayloadId, Bytes),
    /// The owner drops what it has derived from the payload.
    Retired(PayloadId),
}

/// A node that has offered the payload, and not released it.
struct Source {
    version: u8,
    compressed_size: usize,
    reported: Option<Progress>,
}

/// A node to which the payload was offered.
struct Target {
    version: u8,
    progress: Progress,
    heard_at: LocalTime,
    has_fetched: bool,
}

#[derive(Default)]
struct Entry {
    payload: Option<Payload>,
    /// Orders the payloads by their arrival.
    sequence: u64,
    parent: Option<ConnectionId>,
    /// The bytes so far and the time of the last ones, until all have arrived.
    transfer: Option<(Vec<u8>, LocalTime)>,
    sources: BTreeMap<ConnectionId, Source>,
    targets: BTreeMap<ConnectionId, Target>,
    is_work_finished: bool,
    /// `None` once it is retired. It then stays only until each source has released it.
    retire_at: Option<LocalTime>,
}

impl Entry {
    fn get_size(&self) -> usize {
        let offered_size = self.sources.values().map(|source| source.compressed_size).max();
        self.payload.as_ref().map(|payload| payload.get_bytes().len()).or(offered_size).unwrap_or(0)
    }

    fn have_targets_reached(&self, now: LocalTime, progress: Progress) -> bool {
        let mut targets = self.targets.values();
        targets
            .all(|target| target.progress >= progress || now - target.heard_at >= SILENCE_TIMEOUT)
    }

    fn is_ready(&self, now: LocalTime) -> bool {
        self.retire_at.is_none()
            || (self.is_work_finished && self.have_targets_reached(now, Progress::Ready))
    }

    fn is_stalled(&self, now: LocalTime) -> bool {
        self.transfer.as_ref().is_some_and(|(_, received_at)| now - *received_at >= STALL_TIMEOUT)
    }

    fn schedule_retirement(&mut self, now: LocalTime) {
        self.retire_at = self.retire_at.min(Some(now + RETIREMENT_DELAY));
    }
}

#[derive(Default)]
pub struct Staging {
    entries: BTreeMap<PayloadId, Entry>,
    inserted_count: u64,
    ticked_at: LocalTime,
    next_progress_at: LocalTime,
    /// The latest abbreviated message, its payloads and its result, which the next connection often needs too.
    last_abbreviation: Option<(Bytes, Vec<PayloadId>, Bytes)>,
    commands: VecDeque<TransportCommand>,
    events: VecDeque<StagingEvent>,
}

impl Staging {
    /// Returns whether the payload is new to the owner, which must then call [`Self::finish_work`].
    pub fn insert_payload(&mut self, now: LocalTime, payload: Payload) -> bool {
        let entry = self.entries.entry(payload.get_id()).or_default();
        let is_new = entry.payload.is_none() || entry.retire_at.is_none();
        entry.is_work_finished &= !is_new;
        if entry.parent.is_none() || entry.retire_at.is_none() {
            entry.retire_at = Some(now + MAX_LIFETIME);
        }
        self.inserted_count += 1;
        (entry.transfer, entry.sequence) = (None, self.inserted_count);
        entry.payload.get_or_insert(payload);
        self.report_progress(now);
        is_new
    }

    /// `version` is the first byte of each message on `connection`. A repeated offer does nothing.
    pub fn offer_payload(
        &mut self,
        now: LocalTime,
        id: PayloadId,
        connection: ConnectionId,
        version: u8,
    ) {
        let entry = self.entries.get_mut(&id).filter(|entry| entry.retire_at.is_some());
        if let Some(Entry { payload: Some(payload), targets, .. }) = entry
            && !targets.contains_key(&connection)
        {
            let progress = Progress::Receiving;
            targets.insert(
                connection,
                Target { version, progress, heard_at: now, has_fetched: false },
            );
            // It must not overtake an earlier release of the same payload.
            let message = Body::Offer(payload.compressed.len() as u32).into_bytes(version, id);
            self.commands.push_back(TransportCommand::SendBulk { connection, message });
        }
    }

    pub fn finish_work(&mut self, now: LocalTime, id: PayloadId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.is_work_finished = true;
        }
        self.report_progress(now);
    }

    /// Returns whether each node with an offer holds the payload, or is silent.
    pub fn is_delivered(&self, now: LocalTime, id: PayloadId) -> bool {
        self.entries.get(&id).is_none_or(|entry| entry.have_targets_reached(now, Progress::Holding))
    }

    /// Returns whether this node, and each that has fetched the payload through it, is ready or silent.
    pub fn is_ready(&self, now: LocalTime, id: PayloadId) -> bool {
        self.entries.get(&id).is_none_or(|entry| entry.is_ready(now))
    }

    /// For the node that has introduced the payload. The others follow their parents.
    pub fn release_payload(&mut self, now: LocalTime, id: PayloadId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.schedule_retirement(now);
        }
    }

    /// Call it at least every 250 ms.
    pub fn handle_tick(&mut self, now: LocalTime) {
        self.ticked_at = now;
        let is_due = now >= self.next_progress_at;
        if is_due {
            self.next_progress_at = now + PROGRESS_INTERVAL;
        }
        for (&id, entry) in &mut self.entries {
            if is_due && !entry.is_stalled(now) {
                for source in entry.sources.values_mut() {
                    source.reported.take_if(|progress| *progress < Progress::Ready);
                }
            }
            if entry.is_stalled(now) {
                let other =
                    entry.sources.keys().copied().find(|other| Some(*other) != entry.parent);
                // The stalled source's chunks may still arrive, so it is never used again.
                if let Some((stalled, other)) = entry.parent.zip(other) {
                    entry.sources.remove(&stalled);
                    self.commands.push_back(start_transfer(now, id, entry, other));
                }
            }
            if entry.retire_at.take_if(|retire_at| *retire_at <= now).is_some() {
                for (connection, target) in std::mem::take(&mut entry.targets) {
                    let message = Body::Release(()).into_bytes(target.version, id);
                    self.commands.push_back(TransportCommand::SendBulk { connection, message });
                }
                (entry.transfer, self.last_abbreviation) = (None, None);
                self.events.push_back(StagingEvent::Retired(id));
            }
        }
        self.entries.retain(|_, entry| {
            entry.retire_at.is_some() || (entry.payload.is_some() && !entry.sources.is_empty())
        });
        self.report_progress(now);
    }

    fn report_progress(&mut self, now: LocalTime) {
        for (&id, entry) in &mut self.entries {
            let is_ready = entry.is_ready(now);
            for (&connection, source) in &mut entry.sources {
                // Only the parent waits for the work, because nodes offer a payload to each other.
                let progress = match &entry.payload {
                    None => Progress::Receiving,
                    Some(_) if entry.parent == Some(connection) && !is_ready => Progress::Holding,
                    Some(_) => Progress::Ready,
                };
                if source.reported < Some(progress) {
                    source.reported = Some(progress);
                    let message = Body::Progress(progress.into()).into_bytes(source.version, id);
                    self.commands.push_back(TransportCommand::Send { connection, message });
                }
            }
        }
    }

    /// Returns the event that the owner must handle, if any. `accepts_offer` says whether a
    /// connection may send this node a payload.
    pub fn filter_event(
        &mut self,
        now: LocalTime,
        event: TransportEvent,
        accepts_offer: impl FnOnce(ConnectionId) -> bool,
    ) -> Option<TransportEvent> {
        let (connection, message) = match event {
            TransportEvent::Message { connection, message }
                if Body::is_staging_message(&message) =>
            {
                (connection, message)
            }
            TransportEvent::Closed { connection } => {
                self.remove_connection(now, connection);
                return Some(event);
            }
            event => return Some(event),
        };
        match Body::decode(&message)? {
            (_, _, Body::Abbreviation(_)) => {
                if let Some(message) = self.expand_message(connection, message) {
                    return Some(TransportEvent::Message { connection, message });
                }
                // The message is lost, which only a new connection repairs.
                tracing::warn!("closing a connection whose message refers to no staged change");
                self.remove_connection(now, connection);
                self.commands.push_back(TransportCommand::Close { connection });
                return Some(TransportEvent::Closed { connection });
            }
            (version, id, Body::Offer(size)) if accepts_offer(connection) => {
                let source = Source { version, compressed_size: size as usize, reported: None };
                self.accept_offer(now, id, connection, source);
            }
            (_, id, body) => _ = self.handle_message(now, id, connection, body),
        }
        self.report_progress(now);
        None
    }

    fn accept_offer(
        &mut self,
        now: LocalTime,
        id: PayloadId,
        connection: ConnectionId,
        source: Source,
    ) {
        let total_size: usize = self.entries.values().map(Entry::get_size).sum();
        let has_room = self.entries.len() < MAX_PAYLOAD_COUNT && total_size < MAX_TOTAL_SIZE;
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.sources.insert(connection, source);
        } else if has_room && source.compressed_size <= MAX_PAYLOAD_SIZE {
            let entry = self.entries.entry(id).or_default();
            entry.sources.insert(connection, source);
            self.commands.push_back(start_transfer(now, id, entry, connection));
        }
    }

    fn handle_message(
        &mut self,
        now: LocalTime,
        id: PayloadId,
        connection: ConnectionId,
        body: Body,
    ) -> Option<()> {
        let entry = self.entries.get_mut(&id)?;
        match body {
            Body::Fetch(()) => {
                let target = entry.targets.get_mut(&connection)?;
                (!std::mem::replace(&mut target.has_fetched, true)).then_some(())?;
                let compressed = &entry.payload.as_ref()?.compressed;
                for chunk in compressed.chunks(CHUNK_SIZE) {
                    let message =
                        Body::Chunk(compressed.slice_ref(chunk)).into_bytes(target.version, id);
                    self.commands
                        .push_back(TransportCommand::SendBackground { connection, message });
                }
            }
            Body::Chunk(chunk) if entry.parent == Some(connection) => {
                let (bytes, received_at) = entry.transfer.as_mut()?;
                bytes.extend_from_slice(&chunk);
                *received_at = now;
                if bytes.len() >= entry.sources.get(&connection)?.compressed_size {
                    let (bytes, _) = entry.transfer.take()?;
                    self.events.push_back(StagingEvent::Received(id, bytes.into()));
                }
            }
            Body::Progress(progress) => {
                let target = entry.targets.get_mut(&connection)?;
                (target.progress, target.heard_at) = (progress.try_into().ok()?, now);
            }
            Body::Release(()) => self.commands.extend(remove_source(now, id, entry, connection)),
            Body::Offer(_) | Body::Chunk(_) | Body::Abbreviation(_) => {}
        }
        Some(())
    }

    /// Call it if [`Payload::decompress`] fails.
    pub fn discard_payload(&mut self, id: PayloadId) {
        if self.entries.get(&id).is_some_and(|entry| entry.payload.is_none()) {
            tracing::warn!("ignoring a staged change that differs from its digest");
            self.entries.remove(&id);
        }
    }

    fn remove_connection(&mut self, now: LocalTime, connection: ConnectionId) {
        for (&id, entry) in &mut self.entries {
            entry.targets.remove(&connection);
            self.commands.extend(remove_source(now, id, entry, connection));
        }
    }

    /// Each of the owner's commands must pass through this.
    pub fn translate_command(&mut self, command: TransportCommand) -> TransportCommand {
        match command {
            TransportCommand::SendBulk { connection, message } => {
                let message = self.abbreviate_message(connection, message);
                TransportCommand::SendBulk { connection, message }
            }
            TransportCommand::Close { connection } => {
                self.remove_connection(self.ticked_at, connection);
                command
            }
            command => command,
        }
    }

    /// Returns the form in which a bulk message is sent. Abbreviations nest if it has several payloads.
    pub fn abbreviate_message(&mut self, connection: ConnectionId, message: Bytes) -> Bytes {
        if message.len() <= MAX_UNPACED_SIZE || Body::is_staging_message(&message) {
            return message;
        }
        let held = self.entries.iter().filter_map(|(id, entry)| {
            let target = entry
                .targets
                .get(&connection)
                .filter(|target| target.progress >= Progress::Holding)?;
            Some((entry.sequence, *id, entry.payload.as_ref()?, target.version))
        });
        let mut held = Vec::from_iter(held);
        if let Some((original, ids, abbreviated)) = &self.last_abbreviation
            && std::ptr::eq(&original[..], &message[..])
            && ids.iter().all(|id| held.iter().any(|(_, other, ..)| other == id))
        {
            return abbreviated.clone();
        }
        // The newest payloads are the likeliest.
        held.sort_by_key(|(sequence, ..)| std::cmp::Reverse(*sequence));
        let (mut abbreviated, mut ids) = (message.clone(), Vec::new());
        for (_, id, payload, version) in held.into_iter().take(MAX_NESTING_DEPTH) {
            if abbreviated.len() > MAX_UNPACED_SIZE
                && let Some(abbreviation) = payload.abbreviate_message(&abbreviated)
            {
                abbreviated = Body::Abbreviation(abbreviation).into_bytes(version, id);
                ids.push(id);
            }
        }
        if !ids.is_empty() {
            self.last_abbreviation = Some((message, ids, abbreviated.clone()));
        }
        abbreviated
    }

    /// Returns `None` unless `connection` has offered each payload that `message` refers to.
    fn expand_message(&self, connection: ConnectionId, mut message: Bytes) -> Option<Bytes> {
        for _ in 0..MAX_NESTING_DEPTH {
            let (_, id, Body::Abbreviation(abbreviation)) = Body::decode(&message)? else {
                return None;
            };
            let entry =
                self.entries.get(&id).filter(|entry| entry.sources.contains_key(&connection))?;
            message = entry.payload.as_ref()?.expand_message(&abbreviation)?;
            if !Body::is_staging_message(&message) {
                return Some(message);
            }
        }
        None
    }

    pub fn is_idle(&self) -> bool {
        self.entries.is_empty() && self.events.is_empty()
    }

    pub fn poll_command(&mut self) -> Option<TransportCommand> {
        self.commands.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<StagingEvent> {
        self.events.pop_front()
    }
}

/// Returns the request to `parent`, which must be a source.
fn start_transfer(
    now: LocalTime,
    id: PayloadId,
    entry: &mut Entry,
    parent: ConnectionId,
) -> TransportCommand {
    (entry.parent, entry.transfer) = (Some(parent), Some((Vec::new(), now)));
    entry.retire_at = Some(now + MAX_LIFETIME);
    let message = Body::Fetch(()).into_bytes(entry.sources[&parent].version, id);
    TransportCommand::Send { connection: parent, message }
}

/// Returns a request to another source, if `connection` was in the middle of the transfer.
fn remove_source(
    now: LocalTime,
    id: PayloadId,
    entry: &mut Entry,
    connection: ConnectionId,
) -> Option<TransportCommand> {
    entry.sources.remove(&connection)?;
    entry.parent.filter(|parent| *parent == connection)?;
    entry.schedule_retirement(now);
    let other = *entry.sources.keys().next().filter(|_| entry.transfer.is_some())?;
    Some(start_transfer(now, id, entry, other))
}
