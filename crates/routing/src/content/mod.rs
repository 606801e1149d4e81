//! The hash of everything in a snapshot, updated in time proportional to a change. See
//! `journal/signed-revisions.md`.
//!
//! Entities are hashed in their protobuf form, so a new field leaves each hash as it is until the
//! field is set. A new kind of entity needs its own tree, and an optional field in `RootRecord`.

mod leaf;
mod tree;

use prost::Message;
use ring::digest::{SHA256, digest};

use self::tree::MerkleTree;
use crate::records::{ChannelRecord, SpeakerRecord, UserRecord};
use crate::snapshot::collect_changed_keys;
use crate::*;

/// A SHA-256 Merkle root. It covers the revision and the chain hash too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    fn from_data(data: &[u8]) -> Self {
        Self(digest(&SHA256, data).as_ref().try_into().expect("SHA-256 yields 32 bytes"))
    }
}

#[derive(Message)]
struct RootRecord {
    /// `Snapshot::encode_header`.
    #[prost(bytes, tag = 1)]
    header: Vec<u8>,
    #[prost(bytes, tag = 2)]
    topology: Vec<u8>,
    #[prost(bytes, tag = 3)]
    users: Vec<u8>,
    #[prost(bytes, tag = 4)]
    channels: Vec<u8>,
    #[prost(bytes, tag = 5)]
    requests: Vec<u8>,
    #[prost(bytes, tag = 6)]
    revocations: Vec<u8>,
    #[prost(bytes, optional, tag = 420)]
    copy: Option<Vec<u8>>,
}

/// The copy's ids are random. Those that differ only in this many low bits are one entry of its tree.
const COPY_BUCKET_BITS: u32 = 50;

/// A snapshot with its Merkle trees. Cloned in constant time.
#[derive(Clone, Debug)]
pub struct HashedSnapshot {
    snapshot: Snapshot,
    topology_hash: ContentHash,
    revocations_hash: ContentHash,
    user_tree: MerkleTree,
    channel_tree: MerkleTree,
    request_tree: MerkleTree,
    copy_tree: MerkleTree,
}

impl Default for HashedSnapshot {
    fn default() -> Self {
        Self::new(Snapshot::default())
    }
}

impl std::ops::Deref for HashedSnapshot {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.snapshot
    }
}

impl HashedSnapshot {
    /// Takes time in proportion to the size of `snapshot`.
    pub fn new(snapshot: Snapshot) -> Self {
        let mut hashed = Self {
            topology_hash: ContentHash::from_data(&snapshot.topology.encode()),
            revocations_hash: ContentHash::from_data(&snapshot.encode_revocations()),
            user_tree: MerkleTree::default(),
            channel_tree: MerkleTree::default(),
            request_tree: MerkleTree::default(),
            copy_tree: MerkleTree::default(),
            snapshot: snapshot.clone(),
        };
        hashed.rehash_users(snapshot.users.keys().copied());
        hashed.rehash_channels(snapshot.channels.keys().copied());
        hashed.rehash_requests(iter_request_keys(&snapshot));
        hashed.rehash_copy(&EncryptedCopy::default());
        hashed
    }

    /// Hashes `next`, which must be the result of applying deltas to this snapshot.
    pub fn hash_successor(&self, next: Snapshot) -> Self {
        let affected = next.diff(self);
        self.hash_affected(next, &affected)
    }

    /// Like [`Self::hash_successor`]. `affected` is the difference of `next` from this snapshot.
    pub fn hash_affected(&self, next: Snapshot, affected: &Affected) -> Self {
        let mut hashed = Self { snapshot: next.clone(), ..self.clone() };
        if affected.topology {
            hashed.topology_hash = ContentHash::from_data(&next.topology.encode());
        }
        if next.recovery.clone_revocations() != self.recovery.clone_revocations() {
            hashed.revocations_hash = ContentHash::from_data(&next.encode_revocations());
        }
        let speakers = affected.slices.iter().flat_map(|id| {
            let [old, new] = [&self.snapshot, &next].map(|side| {
                side.channels.get(id).map(|channel| channel.speakers.clone()).unwrap_or_default()
            });
            collect_changed_keys(&old, &new, true)
        });
        let users = affected.users.iter().copied();
        if affected.users.len() > next.users.len() / 2 {
            // Hashing the others costs less than searching each channel for them.
            hashed.rehash_users(users.chain(next.users.keys().copied()));
        } else {
            hashed.rehash_users(users.chain(speakers));
        }
        hashed.rehash_channels(affected.channels.iter().copied());

        let added_count = next.revision.version.0.saturating_sub(self.revision.version.0) as usize;
        let retained_count = next.recovery.request_digests.len().saturating_sub(added_count);
        let removed_count = self.recovery.request_digests.len().saturating_sub(retained_count);
        let removed = iter_request_keys(self).take(removed_count);
        hashed.rehash_requests(removed.chain(iter_request_keys(&next).rev().take(added_count)));
        hashed.rehash_copy(&self.recovery.copy);
        hashed
    }

    pub fn compute_content_hash(&self) -> ContentHash {
        let root = RootRecord {
            header: self.snapshot.encode_header(),
            topology: self.topology_hash.0.into(),
            users: self.user_tree.get_root().0.into(),
            channels: self.channel_tree.get_root().0.into(),
            requests: self.request_tree.get_root().0.into(),
            revocations: self.revocations_hash.0.into(),
            copy: (!self.recovery.copy.is_empty()).then(|| self.copy_tree.get_root().0.into()),
        };
        ContentHash::from_data(&root.encode_to_vec())
    }

    /// A speak right is hashed with its user, so that its cost is independent of the channel's size.
    fn rehash_users(&mut self, ids: impl IntoIterator<Item = UserId>) {
        let Snapshot { users, channels, .. } = &self.snapshot;
        self.user_tree.update_keys(ids.into_iter().map(|id| id.0), |key, buffer| {
            if let Some((id, user)) = users.get_key_value(&UserId(key)) {
                append_record(&UserRecord::from(user.as_ref()), buffer);
                for channel in user.iter_memberships() {
                    let speaker = channels[&channel].speakers.get(id);
                    buffer.push(speaker.is_some().into());
                    if let Some(speaker) = speaker {
                        append_record(&SpeakerRecord::new(channel, *id, speaker), buffer);
                    }
                }
            }
        });
    }

    /// The number of speakers exposes one who is not a member, and so is in no user's leaf.
    fn rehash_channels(&mut self, ids: impl IntoIterator<Item = ChannelId>) {
        let channels = &self.snapshot.channels;
        self.channel_tree.update_keys(ids.into_iter().map(|id| id.0), |key, buffer| {
            if let Some(channel) = channels.get(&ChannelId(key)) {
                append_record(&ChannelRecord::without_speakers(channel), buffer);
                buffer.extend_from_slice(&(channel.speakers.len() as u64).to_be_bytes());
            }
        });
    }

    fn rehash_copy(&mut self, older: &EncryptedCopy) {
        let copy = &self.snapshot.recovery.copy;
        let buckets = copy.iter_differences(older).map(|(id, _)| (id >> COPY_BUCKET_BITS) as u32);
        self.copy_tree.update_keys(buckets, |bucket, buffer| {
            let first_id = u64::from(bucket) << COPY_BUCKET_BITS;
            let mut encoded = Vec::new();
            for (id, value) in
                copy.iter_entries(first_id..=first_id | ((1 << COPY_BUCKET_BITS) - 1))
            {
                encoded.extend([id, value.len() as u64].map(u64::to_be_bytes).as_flattened());
                encoded.extend_from_slice(value);
            }
            if !encoded.is_empty() {
                buffer.extend_from_slice(&bucket.to_be_bytes());
                buffer.extend_from_slice(&ContentHash::from_data(&encoded).0);
            }
        });
    }

    fn rehash_requests(&mut self, changed_keys: impl IntoIterator<Item = u32>) {
        let digests = &self.snapshot.recovery.request_digests;
        let first_key = iter_request_keys(&self.snapshot).next().unwrap_or_default();
        self.request_tree.update_keys(changed_keys, |key, buffer| {
            if let Some(digest) = digests.get(key.wrapping_sub(first_key) as usize) {
                buffer.extend_from_slice(&key.to_be_bytes());
                buffer.extend_from_slice(&digest.to_be_bytes());
            }
        });
    }
}

/// Returns the key of each request digest, oldest first. The last is the version, modulo 2^32.
fn iter_request_keys(snapshot: &Snapshot) -> impl DoubleEndedIterator<Item = u32> + use<> {
    let (version, count) = (snapshot.revision.version.0, snapshot.recovery.request_digests.len());
    (0..count as u32).rev().map(move |age| (version as u32).wrapping_sub(age))
}

fn append_record(record: &impl Message, buffer: &mut Vec<u8>) {
    record.encode_length_delimited(buffer).expect("a Vec grows as needed");
}
