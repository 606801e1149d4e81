//! The stored form of a headset's state: a format byte, a Protocol Buffers message, and the CRC-32
//! of both in big-endian order.

use prost::Message;

use crate::device_lock::LockRecord;
use crate::own_rights::ViewRecord;
use crate::safety::{LoneWorkerRecord, MemberRecord, StoredAlert};
use crate::talk::{DiversionRecord, SelectionRecord};
use crate::volume::Volume;

const FORMAT_VERSION: u8 = 3;

/// Each part of the engine that stores state has one field.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct StateRecord {
    #[prost(uint32, tag = 1)]
    pub(super) user: u32,
    #[prost(uint32, tag = 2)]
    pub(super) headset: u32,
    #[prost(message, optional, tag = 3)]
    pub talk_selection: Option<SelectionRecord>,
    #[prost(message, required, tag = 20)]
    pub volume: Volume,
    #[prost(message, repeated, tag = 40)]
    pub receipts: Vec<quayvox_protocol::recording::ReceiptBatch>,
    #[prost(message, optional, tag = 14)]
    pub view: Option<ViewRecord>,
    #[prost(message, repeated, tag = 10)]
    pub supervised_members: Vec<MemberRecord>,
    #[prost(message, repeated, tag = 7)]
    pub alerts: Vec<StoredAlert>,
    #[prost(message, required, tag = 21)]
    pub lone_worker: LoneWorkerRecord,
    #[prost(message, required, tag = 22)]
    pub lock: LockRecord,
    /// The channel of the last call that the user hung up.
    #[prost(uint32, optional, tag = 23)]
    pub left_call: Option<u32>,
    #[prost(message, optional, tag = 24)]
    pub diversion: Option<DiversionRecord>,
    /// A start found an outdated state, and no view has replaced `talk_selection` since.
    #[prost(bool, tag = 25)]
    pub is_selection_outdated: bool,
    /// The alerts whose acknowledgement this headset saw last; newest first.
    #[prost(message, repeated, tag = 26)]
    pub ended_alerts: Vec<quayvox_protocol::access::AlertId>,
    /// Counts the user's changes of `talk_selection`.
    #[prost(uint32, tag = 27)]
    pub selection_serial: u32,
    /// A relay has refused this headset as not enrolled, and none has admitted it since.
    #[prost(bool, tag = 31)]
    pub may_be_revoked: bool,
    /// The sender of the emergency that the user answered last.
    #[prost(uint32, optional, tag = 41)]
    pub last_answered_sender: Option<u32>,
    /// The latest `Duty::run`. Tag 42 was used by release 0.2.1.
    #[prost(uint32, tag = 50)]
    pub duty_run: u32,
    #[prost(message, repeated, tag = 200)]
    pub evacuations: Vec<crate::evacuation::StoredEvacuation>,
    /// The site whose relays were near last, unless that is the configured one.
    #[prost(uint32, optional, tag = 201)]
    pub near_site: Option<u32>,
}

impl StateRecord {
    pub(super) fn encode_with_checksum(&self) -> Vec<u8> {
        let mut bytes = vec![FORMAT_VERSION];
        self.encode(&mut bytes).expect("a vector grows as needed");
        bytes.extend(crc32fast::hash(&bytes).to_be_bytes());
        bytes
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeStateError {
    #[error("the checksum does not match the contents")]
    Checksum,
    #[error("the format version is {0}, but this build reads version {FORMAT_VERSION}")]
    FormatVersion(u8),
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
}

/// What a headset keeps across restarts. The default is the state of its first start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredState {
    pub(super) record: StateRecord,
    pub(super) is_outdated: bool,
}

impl StoredState {
    /// Decodes the last result of `Headset::poll_state_write`.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeStateError> {
        let (contents, checksum) = bytes.split_last_chunk().ok_or(DecodeStateError::Checksum)?;
        let is_intact = crc32fast::hash(contents) == u32::from_be_bytes(*checksum);
        match contents.split_first().filter(|_| is_intact).ok_or(DecodeStateError::Checksum)? {
            (&FORMAT_VERSION, message) => {
                Ok(Self { record: StateRecord::decode(message)?, is_outdated: false })
            }
            (&version, _) => Err(DecodeStateError::FormatVersion(version)),
        }
    }

    /// Declares that a later state may have been lost, because the storage is damaged or read-only.
    /// A user with several speak rights must then select a channel.
    pub fn mark_outdated(&mut self) {
        self.is_outdated = true;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_each_flipped_bit_and_each_truncation() {
        let record = StateRecord { user: 7, headset: 123_456, ..StateRecord::default() };
        let bytes = record.encode_with_checksum();
        assert_eq!(StoredState::decode(&bytes).unwrap().record, record);
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            for input in [&damaged[..], &bytes[..bit_index / 8]] {
                assert_eq!(StoredState::decode(input), Err(DecodeStateError::Checksum));
            }
        }
    }
}
