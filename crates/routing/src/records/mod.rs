//! Protobuf forms of snapshots and changes, for the disk and the wire.

mod entities;
mod topology;

use std::sync::Arc;

pub(crate) use entities::{SliceRecord, SpeakerRecord, UserRecord};
use prost::Message;
use prost::encoding::{self, WireType};
use topology::TopologyRecord;

use crate::*;

const SNAPSHOT_FORMAT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Protobuf(#[from] prost::DecodeError),
    #[error(
        "snapshot has format version {0}, but this build reads version {SNAPSHOT_FORMAT_VERSION}; upgrade it"
    )]
    FormatVersion(u32),
    #[error("change has an operation that this build does not know; upgrade it")]
    UnknownOperation,
    #[error("invalid routing data: {0}")]
    Invalid(String),
}

/// How many entities were ever created, which determines the next ids.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub(crate) struct CreatedCounts {
    #[prost(uint32, tag = 1)]
    pub site_count: u32,
    #[prost(uint32, tag = 2)]
    pub node_count: u32,
    #[prost(uint32, tag = 3)]
    pub user_count: u32,
    #[prost(uint32, tag = 4)]
    pub channel_count: u32,
    #[prost(uint32, tag = 5)]
    pub call_count: u32,
}

#[derive(Clone, PartialEq, prost::Message)]
struct SnapshotRecord {
    #[prost(uint32, tag = 1)]
    format_version: u32,
    #[prost(uint32, tag = 2)]
    lineage: u32,
    #[prost(uint64, tag = 3)]
    version: u64,
    #[prost(bytes, tag = 4)]
    hash: Vec<u8>,
    #[prost(message, required, tag = 5)]
    created: CreatedCounts,
    #[prost(message, required, tag = 6)]
    topology: TopologyRecord,
    #[prost(message, repeated, tag = 7)]
    users: Vec<UserRecord>,
    #[prost(message, repeated, tag = 8)]
    channels: Vec<ChannelRecord>,
    #[prost(fixed64, repeated, tag = 9)]
    request_digests: Vec<u64>,
    #[prost(bytes, tag = 10)]
    credential_list: Vec<u8>,
    #[prost(message, repeated, tag = 11)]
    restores: Vec<RestoreRecord>,
    #[prost(bytes = "bytes", tag = 420)]
    copy: bytes::Bytes,
}

const USERS_TAG: u32 = 7;
const CHANNELS_TAG: u32 = 8;

/// The last fields of [`SnapshotRecord`].
#[derive(prost::Message)]
struct RecoveryRecord {
    #[prost(fixed64, repeated, tag = 9)]
    request_digests: Vec<u64>,
    #[prost(bytes, tag = 10)]
    credential_list: Vec<u8>,
    #[prost(message, repeated, tag = 11)]
    restores: Vec<RestoreRecord>,
    #[prost(bytes = "bytes", tag = 420)]
    copy: bytes::Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
struct RestoreRecord {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    version: u64,
    #[prost(uint32, tag = 3)]
    replaced_lineage: u32,
    #[prost(uint64, tag = 4)]
    replaced_version: u64,
}

/// Listeners are derived from the users' channel lists.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ChannelRecord {
    #[prost(message, required, tag = 1)]
    slice: SliceRecord,
    #[prost(uint32, optional, tag = 2)]
    site: Option<u32>,
}

impl ChannelRecord {
    /// Omits names, patches, and each speaker other than `user`, so that the rights in 256 channels fit into
    /// a headset's message.
    pub fn for_member(channel: &Channel, user: UserId) -> Self {
        let speaker = channel
            .speakers
            .get(&user)
            .map(|speaker| (user, Speaker { name: "".into(), ..speaker.clone() }));
        let (name, changed_at, patches, patched_at) = Default::default();
        Self::new(
            channel,
            &ChannelSlice {
                name,
                changed_at,
                patches,
                patched_at,
                speakers: speaker.into_iter().collect(),
                ..ChannelSlice::clone(channel)
            },
        )
    }

    pub fn without_speakers(channel: &Channel) -> Self {
        Self::new(
            channel,
            &ChannelSlice { speakers: Default::default(), ..ChannelSlice::clone(channel) },
        )
    }

    fn new(channel: &Channel, slice: &ChannelSlice) -> Self {
        Self { slice: SliceRecord::new(slice, None), site: channel.site.map(|site| site.0) }
    }
}

impl From<&ChannelRecord> for Channel {
    fn from(record: &ChannelRecord) -> Self {
        let slice = Arc::new(record.slice.apply_to(None));
        Self { slice, site: record.site.map(SiteId), listeners: Default::default() }
    }
}

const OPERATIONS_TAG: u32 = 1;

#[derive(Clone, PartialEq, prost::Message)]
struct ChangeRecord {
    #[prost(message, repeated, tag = 1)]
    operations: Vec<OperationRecord>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct OperationRecord {
    #[prost(
        oneof = "Operation",
        tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 26, 40, 41, 42, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59, 240, 280, 281, 282, 320, 321, 360"
    )]
    operation: Option<Operation>,
}

/// Splits an encoded change into its fields, each of which is a change of one operation. `None`
/// marks malformed bytes.
pub(crate) fn split_operations(mut bytes: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        let mut rest = Some(bytes).filter(|bytes| !bytes.is_empty())?;
        let record = read_operation_size(&mut rest)
            .and_then(|size| bytes.get(..size.checked_add(bytes.len() - rest.len())?));
        bytes = record.map_or(&[], |record| &bytes[record.len()..]);
        Some(record)
    })
}

fn read_operation_size(bytes: &mut &[u8]) -> Option<usize> {
    (encoding::decode_key(bytes).ok()? == (OPERATIONS_TAG, WireType::LengthDelimited))
        .then(|| prost::decode_length_delimiter(bytes).ok())?
}

/// `record` is an item of [`split_operations`].
pub(crate) fn decode_operation(mut record: &[u8]) -> Option<Operation> {
    read_operation_size(&mut record)?;
    OperationRecord::decode(record).ok()?.operation
}

impl Operation {
    /// Appends the operation to an encoded change.
    pub fn append_to(&self, encoded: &mut Vec<u8>) {
        encoding::encode_key(OPERATIONS_TAG, WireType::LengthDelimited, encoded);
        encoding::encode_varint(self.encoded_len() as u64, encoded);
        self.encode(encoded);
    }
}

impl Change {
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = Vec::new();
        self.operations.iter().for_each(|operation| operation.append_to(&mut encoded));
        encoded.shrink_to_fit();
        encoded
    }

    /// Returns whether the encoded change mutes a user or revokes a headset, without decoding it.
    pub fn has_urgent_operation(bytes: &[u8]) -> bool {
        const MUTE_TAG: u32 = 15;
        const REVOKE_HEADSET_TAG: u32 = 18;
        split_operations(bytes).flatten().any(|mut record| {
            let key = read_operation_size(&mut record)
                .and_then(|_| encoding::decode_key(&mut record).ok());
            matches!(key, Some((MUTE_TAG | REVOKE_HEADSET_TAG, _)))
        })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let records = ChangeRecord::decode(bytes)?.operations.into_iter();
        records.map(|record| record.operation.ok_or(DecodeError::UnknownOperation)).collect()
    }
}

impl Snapshot {
    /// Encodes the fields that the content hash does not cover separately.
    pub(crate) fn encode_header(&self) -> Vec<u8> {
        let (topology, users, channels, recovery) = Default::default();
        Self { topology, users, channels, recovery, ..self.clone() }.encode()
    }

    pub(crate) fn encode_revocations(&self) -> Vec<u8> {
        Self { recovery: self.recovery.clone_revocations(), ..Self::default() }.encode()
    }

    pub fn encode(&self) -> Vec<u8> {
        let restores =
            self.recovery.replaced_revisions.iter().map(|(first, replaced)| RestoreRecord {
                lineage: first.lineage.0,
                version: first.version.0,
                replaced_lineage: replaced.lineage.0,
                replaced_version: replaced.version.0,
            });
        let record = SnapshotRecord {
            format_version: SNAPSHOT_FORMAT_VERSION,
            lineage: self.revision.lineage.0,
            version: self.revision.version.0,
            hash: self.hash.0.to_vec(),
            created: self.created,
            topology: self.topology.as_ref().into(),
            ..SnapshotRecord::default()
        };
        // The fields follow in the order of their tags, without a record of all entities in memory.
        let mut bytes = record.encode_to_vec();
        for user in self.users.values() {
            encoding::message::encode(USERS_TAG, &UserRecord::from(user.as_ref()), &mut bytes);
        }
        for channel in self.channels.values() {
            encoding::message::encode(
                CHANNELS_TAG,
                &ChannelRecord::new(channel, channel),
                &mut bytes,
            );
        }
        let recovery = RecoveryRecord {
            request_digests: self.recovery.request_digests.iter().copied().collect(),
            credential_list: self.recovery.credential_list.to_vec(),
            restores: restores.collect(),
            copy: self.recovery.copy.encode(),
        };
        recovery.encode_raw(&mut bytes);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let record = SnapshotRecord::decode(bytes)?;
        if record.format_version != SNAPSHOT_FORMAT_VERSION {
            return Err(DecodeError::FormatVersion(record.format_version));
        }
        let restores = record.restores.iter().map(|restore| {
            let replaced = Revision::new(restore.replaced_lineage, restore.replaced_version);
            (Revision::new(restore.lineage, restore.version), replaced)
        });
        let mut snapshot = Self {
            revision: Revision::new(record.lineage, record.version),
            hash: ChainHash::from_slice(&record.hash)?,
            topology: Arc::new(record.topology.try_into()?),
            created: record.created,
            recovery: RecoveryData {
                request_digests: record.request_digests.into(),
                replaced_revisions: restores.collect(),
                credential_list: record.credential_list.into(),
                copy: EncryptedCopy::decode(&record.copy),
            },
            ..Self::default()
        };
        let channels = record.channels.iter().map(Channel::from);
        snapshot.insert_entities(channels, record.users.iter().map(User::from))?;
        // A repeated id would leave names and listeners that the content hash does not cover.
        if (snapshot.users.len(), snapshot.channels.len())
            != (record.users.len(), record.channels.len())
        {
            return Err(DecodeError::Invalid("two users or two channels have the same id".into()));
        }
        Ok(snapshot)
    }

    /// Also fills the indexes, and the listeners of `channels`.
    pub(crate) fn insert_entities(
        &mut self,
        channels: impl Iterator<Item = Channel>,
        users: impl Iterator<Item = User>,
    ) -> Result<(), DecodeError> {
        for channel in channels {
            if !channel.id.is_call() {
                self.channel_ids.insert(&fold_name(&channel.name), channel.id);
            }
            self.patched_channels.extend(channel.patches.first().map(|_| channel.id));
            self.channels.insert(channel.id, Arc::new(channel));
        }
        for user in users {
            for id in user.iter_memberships() {
                let channel = self.channels.get_mut(&id).ok_or_else(|| {
                    DecodeError::Invalid(format!("user {} is in the unknown channel {id}", user.id))
                })?;
                Arc::make_mut(channel).listeners.insert(user.id);
            }
            self.user_ids.insert(&fold_name(&user.name), user.id);
            if let Some(number) = &user.number {
                self.number_ids.insert(&fold_number(number), user.id);
            }
            self.browser_users.extend((user.kind == UserKind::Browser).then_some(user.id));
            self.external_users.extend((!user.get_capabilities().is_staff).then_some(user.id));
            self.users.insert(user.id, Arc::new(user));
        }
        Ok(())
    }
}
