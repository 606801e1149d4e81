//! Fetches the site's stored evacuation message ahead of any evacuation, with the airtime that speech leaves.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use quayvox_audio::Payload;
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::evacuation::{EvacuationMessage, MessageChunk, MessageRequest};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::SiteId;
use rand::RngExt;

use crate::connection::send_message;
use crate::{CongestionLevel, Headset};

/// All headsets of a site learn of a new message together.
const MAX_START_DELAY: Duration = Duration::from_millis(750);
/// For an answer, and on a link with no airtime to spare.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// A link that stays contended gets one chunk in this many intervals.
const MAX_DEFERRAL_COUNT: u32 = 3;

struct Transfer {
    site: SiteId,
    version: u64,
    received: Vec<u8>,
    request_at: LocalTime,
    deferral_count: u32,
}

/// A headset keeps one message: that of the site where it last fetched one.
#[derive(Default)]
pub(super) struct MessageDownload {
    message: EvacuationMessage,
    needs_write: bool,
    transfer: Option<Transfer>,
}

impl MessageDownload {
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        self.transfer.as_ref().map(|transfer| transfer.request_at)
    }

    /// Returns no frames unless the message is that of `site`.
    pub fn collect_frames(&self, site: SiteId) -> Arc<[Payload]> {
        let frames = self.message.frames.iter().filter(|_| self.message.site == site.0);
        frames.map(|frame| Payload::from_bytes(frame).unwrap_or(Payload::EMPTY)).collect()
    }
}

impl Headset {
    /// Returns the site and the version of the stored evacuation message.
    pub fn get_evacuation_message_version(&self) -> Option<(SiteId, u64)> {
        let message = &self.evacuations.download.message;
        (message.version > 0).then_some((SiteId(message.site), message.version))
    }

    /// Returns each new evacuation message once. The shell stores it apart from the state, which
    /// is rewritten often. A headset that is not given it at its next start fetches it again.
    pub fn poll_message_write(&mut self) -> Option<Vec<u8>> {
        let download = &mut self.evacuations.download;
        std::mem::take(&mut download.needs_write).then(|| {
            let mut bytes = download.message.encode_to_vec();
            bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
            bytes
        })
    }

    /// Takes the last result of `poll_message_write`, at the start. Damaged bytes are ignored.
    pub fn restore_evacuation_message(&mut self, bytes: &[u8]) {
        if let Some((contents, checksum)) = bytes.split_last_chunk()
            && crc32fast::hash(contents) == u32::from_be_bytes(*checksum)
            && let Ok(message) = EvacuationMessage::decode(contents)
        {
            self.evacuations.download.message = message;
        }
    }

    pub(crate) fn handle_message_chunk(&mut self, now: LocalTime, chunk: MessageChunk) {
        let site = SiteId(chunk.site);
        let is_at_site = site == self.connections.get_site() && self.is_at_site(site);
        let download = &mut self.evacuations.download;
        let is_held = download.message.site == site.0 && download.message.version >= chunk.version;
        if is_held
            || !is_at_site
            || chunk.total_size as usize > EvacuationMessage::MAX_SIZE
            || chunk.version == 0
        {
            return;
        }
        download
            .transfer
            .take_if(|transfer| transfer.site != site || transfer.version < chunk.version);
        let transfer = download.transfer.get_or_insert_with(|| Transfer {
            site,
            version: chunk.version,
            received: Vec::new(),
            request_at: now + self.rng.random_range(Duration::ZERO..MAX_START_DELAY),
            deferral_count: 0,
        });
        let is_next =
            (transfer.version, transfer.received.len()) == (chunk.version, chunk.offset as usize);
        if !is_next || chunk.data.is_empty() {
            return;
        }
        transfer.received.extend(chunk.data);
        let interval = Duration::from_millis(chunk.interval_ms.into());
        transfer.request_at = now + interval.mul_f32(self.rng.random_range(1.0..1.5));
        let is_complete =
            |transfer: &mut Transfer| transfer.received.len() >= chunk.total_size as usize;
        let Some(transfer) = download.transfer.take_if(is_complete) else { return };
        match EvacuationMessage::decode(prost::bytes::Bytes::from(transfer.received)) {
            Ok(message) => (download.message, download.needs_write) = (message, true),
            Err(_) => self.outputs.counters.malformed_message_count += 1,
        }
        self.update_evacuation_sound();
    }

    pub(super) fn request_message_chunk(&mut self, now: LocalTime) {
        let transfer = self.evacuations.download.transfer.as_mut();
        let Some(transfer) = transfer.filter(|transfer| transfer.request_at <= now) else { return };
        transfer.request_at = now + RETRY_INTERVAL.mul_f32(self.rng.random_range(0.5..1.5));
        let primary =
            self.connections.get_primary().filter(|primary| primary.site == transfer.site);
        let Some(primary) = primary.filter(|_| self.connections.is_responsive()) else { return };
        let has_airtime = match self.connections.get_link_quality().congestion {
            CongestionLevel::Clear => true,
            CongestionLevel::Contended => transfer.deferral_count >= MAX_DEFERRAL_COUNT,
            _ => false,
        };
        transfer.deferral_count = if has_airtime { 0 } else { transfer.deferral_count + 1 };
        if has_airtime {
            let request = MessageRequest { offset: transfer.received.len() as u32 };
            send_message(
                primary.connection,
                HeadsetMessage::RequestMessageChunk(request),
                &mut self.outputs,
            );
        }
    }
}
