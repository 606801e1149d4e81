//! The stored evacuation message of this relay's site, which headsets fetch in paced chunks.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use quayvox_protocol::access::RelayMessage;
use quayvox_protocol::evacuation::{EvacuationMessage, MessageChunk, MessageRequest};
use quayvox_protocol::storage::Entries;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::SiteId;

use super::decode_entry;
use crate::coordinator::Coordinator;
use crate::coordinator::sessions::AttachedSession;

const MESSAGE_KEY: &[u8] = b"evacuation-message";
/// With its headers, a chunk fills one packet.
const CHUNK_SIZE: usize = 1050;
/// One relay sends an access point at most one chunk in this time.
const INTERVAL_PER_READER: Duration = Duration::from_millis(25);
/// A relay with more readers serves several access points.
const MAX_CELL_SIZE: usize = 30;
/// Readers are counted over one or two such windows.
const READER_WINDOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::coordinator) struct MessageStore {
    site: SiteId,
    version: u64,
    encoded: Bytes,
    /// Of the current and the previous window.
    readers: [BTreeSet<ConnectionId>; 2],
    window_ends_at: LocalTime,
}

impl MessageStore {
    pub(super) fn load(entries: &Entries) -> Self {
        let message = entries.get(MESSAGE_KEY).and_then(|value| decode_entry(value));
        message.as_ref().map(Self::new).unwrap_or_default()
    }

    fn new(message: &EvacuationMessage) -> Self {
        let (site, encoded) = (SiteId(message.site), message.encode_to_vec().into());
        Self { site, version: message.version, encoded, ..Self::default() }
    }

    /// Returns 0 unless the message is that of `site`.
    pub fn get_version(&self, site: Option<SiteId>) -> u64 {
        if site == Some(self.site) { self.version } else { 0 }
    }

    /// Returns the announcement that `session` lacks.
    pub(super) fn find_announcement(&self, session: &AttachedSession) -> Option<MessageChunk> {
        (session.evacuations.announced_version < self.version && session.site == self.site)
            .then(|| self.build_chunk(0, Bytes::new()))
    }

    fn build_chunk(&self, offset: u32, data: Bytes) -> MessageChunk {
        let reader_count = self.readers.iter().map(BTreeSet::len).fold(1, usize::max);
        MessageChunk {
            site: self.site.0,
            version: self.version,
            total_size: self.encoded.len() as u32,
            offset,
            data,
            interval_ms: INTERVAL_PER_READER.as_millis() as u32
                * reader_count.min(MAX_CELL_SIZE) as u32,
        }
    }

    fn record_reader(&mut self, now: LocalTime, connection: ConnectionId) {
        if now >= self.window_ends_at {
            let current = std::mem::take(&mut self.readers[0]);
            let is_recent = now < self.window_ends_at + READER_WINDOW;
            self.readers[1] = if is_recent { current } else { BTreeSet::new() };
            self.window_ends_at = now + READER_WINDOW;
        }
        self.readers[0].insert(connection);
    }
}

impl Coordinator {
    pub(in crate::coordinator) fn store_evacuation_message(
        &mut self,
        now: LocalTime,
        message: EvacuationMessage,
    ) {
        let site = Some(SiteId(message.site));
        if site == self.peers.own_site
            && message.version > self.evacuations.message.get_version(site)
            && message.encoded_len() <= EvacuationMessage::MAX_SIZE
        {
            self.evacuations.message = MessageStore::new(&message);
            self.replica
                .store
                .set_entry(MESSAGE_KEY.to_vec(), self.evacuations.message.encoded.to_vec());
            self.send_status();
            self.schedule_evacuation_deliveries(now);
        }
    }

    pub(in crate::coordinator) fn send_message_chunk(
        &mut self,
        now: LocalTime,
        connection: ConnectionId,
        MessageRequest { offset }: MessageRequest,
    ) {
        let store = &mut self.evacuations.message;
        let remaining = store.encoded.slice(store.encoded.len().min(offset as usize)..);
        store.record_reader(now, connection);
        let chunk = store.build_chunk(offset, remaining.slice(..remaining.len().min(CHUNK_SIZE)));
        self.send_to_headset(connection, RelayMessage::MessageChunk(chunk));
    }
}
