//! What relays hold besides routes, for a control group whose disks have all rolled back.
//! The values are opaque here, and outside the hash chain.

use bytes::Bytes;
use imbl::{OrdMap, Vector};

use crate::{EncryptedCopy, Revision, Snapshot};

/// A retry is recognized after a rollback until this many later versions exist.
const MAX_REQUEST_DIGEST_COUNT: usize = 16_384;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryData {
    /// Identifies the request of each recent version. The last is for the snapshot's version.
    pub request_digests: Vector<u64>,
    /// For the first revision of each later lineage, the revision that it replaced.
    pub replaced_revisions: OrdMap<Revision, Revision>,
    /// Identifies the credentials that were valid after the last revocation, until there is a `copy`.
    pub credential_list: Bytes,
    pub copy: EncryptedCopy,
}

/// One version's addition to [`RecoveryData`].
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct RecoveryUpdate {
    #[prost(fixed64, tag = 1)]
    pub request_digest: u64,
    /// `None` if the version revokes nothing.
    #[prost(bytes = "bytes", optional, tag = 2)]
    pub credential_list: Option<Bytes>,
    /// From [`EncryptedCopy::encode_update`].
    #[prost(bytes = "bytes", tag = 420)]
    pub copy_update: Bytes,
}

impl Snapshot {
    /// For any holder but a relay or a control node's current state.
    pub fn omit_copy(mut self) -> Self {
        self.recovery.copy = EncryptedCopy::default();
        self
    }

    /// Returns the last revision of `revision`'s lineage that led to these routes.
    pub fn find_lineage_end(&self, revision: Revision) -> Option<Revision> {
        let ends = self.recovery.replaced_revisions.values().chain([&self.revision]);
        ends.copied().filter(|end| end.lineage == revision.lineage).max()
    }

    /// Returns whether one of the lineages that led to these routes included `revision`.
    pub fn has_reached_revision(&self, revision: Revision) -> bool {
        self.find_lineage_end(revision) >= Some(revision)
    }

    /// Returns false if these routes are known to lack a change of `older`.
    pub fn may_descend_from(&self, older: &Self) -> bool {
        let [own_request, older_request] = [self, older].map(|routes| {
            let mut requests = routes.recovery.iter_requests(routes.revision);
            requests.find(|(revision, _)| *revision == older.revision)
        });
        own_request.zip(older_request).is_none_or(|(own, older)| own == older)
            && self.has_reached_revision(older.revision)
    }
}

impl RecoveryData {
    /// Returns everything but the request digests and the copy, which have their own hash trees.
    pub(crate) fn clone_revocations(&self) -> Self {
        Self { request_digests: Vector::new(), copy: EncryptedCopy::default(), ..self.clone() }
    }

    /// Returns each request digest with its revision, newest first. `head` is the snapshot's.
    pub fn iter_requests(&self, head: Revision) -> impl Iterator<Item = (Revision, u64)> {
        let revisions = std::iter::successors(Some(head), |revision| {
            let previous = Revision::new(revision.lineage.0, revision.version.0.saturating_sub(1));
            Some(*self.replaced_revisions.get(revision).unwrap_or(&previous))
        });
        revisions.zip(self.request_digests.iter().rev().copied())
    }

    /// Advances by one version.
    pub fn apply_update(&mut self, update: Option<&RecoveryUpdate>) {
        let Some(update) = update else { return self.request_digests.clear() };
        if self.request_digests.len() >= MAX_REQUEST_DIGEST_COUNT {
            self.request_digests.pop_front();
        }
        self.request_digests.push_back(update.request_digest);
        self.copy.apply_update(&update.copy_update);
        if let Some(list) = &update.credential_list {
            self.credential_list = Bytes::copy_from_slice(list);
        }
    }
}
