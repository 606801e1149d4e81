//! Which segments of the audit log mention a name, so that a question decodes only those. See
//! `journal/history-index.md`.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use quayvox_control::{AuditRecord, AuditSegment, State};
use quayvox_routing::{Change, EntityKind, NameKey, Operation};

use super::holders::get_released_name;
use super::segment_cache::SegmentCache;

/// Something that a segment can contain.
#[derive(Hash)]
pub enum Topic {
    /// Any operation with this name, or the removal of one of this user's channels.
    Reference(NameKey),
    /// An operation that assigns or frees this name, or changes its entity's settings.
    Definition(NameKey),
    /// The start or the end of a patch with this channel.
    Patch(NameKey),
    /// An operation that may end the holding of a pooled device.
    Release,
    Call,
    /// An operation that is not [`is_routine`].
    Structure,
    /// The removal of a channel whose record does not list the members.
    UnlistedMembers,
}

/// Two topics may share one, so a selected segment may lack its topic.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicHash(u32);

impl Topic {
    pub fn from_user(name: &str) -> Self {
        Self::Reference(NameKey::new(EntityKind::User, name))
    }

    pub fn compute_hash(self) -> TopicHash {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        TopicHash(hasher.finish() as u32)
    }
}

/// Returns whether `operation` changes only the memberships, mute, call or holding of the users whom
/// it involves. Nearly all of a log is of this kind.
pub fn is_routine(operation: &Operation) -> bool {
    is_member_edit(operation)
        || is_call(operation)
        || matches!(operation, Operation::SignIn(_) | Operation::SignOut(_))
}

/// Returns whether `operation` changes only a membership or the mute of one user.
pub fn is_member_edit(operation: &Operation) -> bool {
    use Operation::*;
    matches!(operation, Join(_) | Leave(_) | Move(_) | Mute(_) | Unmute(_))
}

pub fn is_call(operation: &Operation) -> bool {
    matches!(operation, Operation::StartCall(_) | Operation::AnswerCall(_) | Operation::EndCall(_))
}

/// Returns the names for which `operation` is a [`Topic::Definition`].
pub fn list_defined_names(operation: &Operation) -> Vec<NameKey> {
    let mut keys = operation.list_changed_names();
    if let Operation::UpdateUser(_) | Operation::UpdateChannel(_) = operation {
        operation.visit_names(|kind, _, name| keys.push(NameKey::new(kind, name)));
    }
    keys
}

fn visit_topics(record: &AuditRecord, mut visit: impl FnMut(Topic)) {
    let mut has_channel_removal = false;
    for operation in record.delta.decode_change().unwrap_or_default().operations {
        let is_patch = matches!(operation, Operation::AddPatch(_) | Operation::RemovePatch(_));
        operation.visit_names(|kind, _, name| {
            let key = NameKey::new(kind, name);
            if is_patch {
                visit(Topic::Patch(key.clone()));
            }
            visit(Topic::Reference(key));
        });
        list_defined_names(&operation).into_iter().map(Topic::Definition).for_each(&mut visit);
        let release = get_released_name(&operation).map(|_| Topic::Release);
        let structure = (!is_routine(&operation)).then_some(Topic::Structure);
        let call = is_call(&operation).then_some(Topic::Call);
        release.into_iter().chain(structure).chain(call).for_each(&mut visit);
        has_channel_removal |= matches!(operation, Operation::RemoveChannel(_));
    }
    match record.inverse.as_ref() {
        _ if !has_channel_removal => {}
        None => visit(Topic::UnlistedMembers),
        Some(inverse) => {
            let operations = Change::decode(inverse).unwrap_or_default().operations;
            operations
                .iter()
                .filter_map(Operation::get_user_name)
                .map(Topic::from_user)
                .for_each(visit)
        }
    }
}

#[derive(Default)]
pub struct TopicIndex(SegmentCache<TopicHash>);

/// The sorted topics of each segment of one log, by the segment's digest.
pub struct SegmentTopics(HashMap<u64, Arc<[TopicHash]>>);

impl TopicIndex {
    pub fn load_segments(&self, state: &State) -> SegmentTopics {
        let chunks = self.0.collect_segment_chunks(state, |records| {
            let mut hashes = Vec::new();
            for record in records {
                visit_topics(&record, |topic| hashes.push(topic.compute_hash()));
            }
            hashes.sort_unstable();
            hashes.dedup();
            hashes
        });
        let digests = state.audit.get_segments().iter().map(|segment| segment.digest);
        SegmentTopics(digests.zip(chunks).collect())
    }
}

impl SegmentTopics {
    pub fn has_any_topic(&self, segment: &AuditSegment, topics: &[TopicHash]) -> bool {
        let hashes = &self.0[&segment.digest];
        topics.iter().any(|topic| hashes.binary_search(topic).is_ok())
    }
}
