//! The replicated state. Each field's type owns its rules; `apply` passes commands between them.

mod administration_log;
mod adoption;
mod alert_log;
mod ancestry;
mod apply;
mod audit_base;
mod audit_gaps;
mod audit_log;
mod audit_segment;
mod badges;
mod certificates;
mod changes;
#[cfg(test)]
mod credential_tests;
mod digests;
mod encoding;
mod enrolments;
mod evacuation_log;
mod guests;
mod headset_commands;
mod inverse;
mod keys;
mod limits;
mod losses;
mod merge;
mod node_rules;
mod places;
mod prepared;
#[cfg(test)]
mod prepared_tests;
mod principals;
mod provider_sessions;
mod provisioning;
mod rack_tokens;
mod recording_right;
mod records;
mod relay_copy;
mod replay;
mod restore;
#[cfg(test)]
mod rights_tests;
#[cfg(test)]
mod rollback_tests;
mod schedules;
mod sessions;
#[cfg(test)]
mod shift_tests;
mod site_assets;
#[cfg(test)]
mod tests;
mod validation;
mod voices;
mod webhooks;

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use quayvox_routing::{Node, NodeId, Operation, Revision, Snapshot, Version};

use crate::{Rejection, Request};
use replay::restore::{cancellations, displaced_headsets, lineage_restores};

pub use administration_log::AdministrationLog;
pub use alert_log::{AlertLog, AlertRecord, AlertRecords};
pub(crate) use apply::CommandResult;
pub use audit_log::{AuditLog, MAX_AUDIT_SIZE};
pub use audit_segment::AuditSegment;
pub use badges::{BadgeHashes, Badges, MAX_BADGE_LENGTH};
pub use certificates::{CertificateRecord, CertificateRecords, Certificates, DeviceId};
pub use changes::{SiteLimit, describe_change_error, reject_enrolment};
pub(crate) use encoding::FORMAT_VERSION;
pub use encoding::StoredDataError;
pub use enrolments::{Enrolments, build_revocations};
pub use evacuation_log::*;
pub use guests::{AddGuest, get_guest_user_name};
pub use headset_commands::{HeadsetAction, HeadsetCommand, HeadsetRequest};
pub(crate) use losses::summarize_loss;
pub use places::{Place, PlaceImport, Places};
pub use prepared::PreparedRequest;
pub use principals::{Principals, TOKEN_ACTOR_PREFIX};
pub use provider_sessions::ProviderSession;
pub use provisioning::{Provision, ProvisionedUser, ProvisionedUsers};
pub use rack_tokens::Rack;
pub use recording_right::RecordingRight;
pub use records::*;
pub use relay_copy::COPY_ACTOR;
pub(crate) use replay::{RULES_VERSION, Rule};
pub use restore::{RestoreOptions, RestorePlan, RestoredRecords};
pub use schedules::Schedules;
pub use sessions::SignInSessions;
pub use site_assets::*;
pub use voices::{VoiceRecord, get_browser_user_name};
pub use webhooks::{Webhook, Webhooks};

/// Immutable for its readers, and cloned in constant time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    pub snapshot: Snapshot,
    pub principals: Principals,
    pub sessions: SignInSessions,
    pub enrolments: Enrolments,
    pub certificates: Certificates,
    pub badges: Badges,
    pub provisioned_users: ProvisionedUsers,
    pub places: Places,
    pub webhooks: Webhooks,
    pub site_assets: SiteAssets,
    pub evacuations: EvacuationLog,
    voices: voices::Voices,
    pub schedules: Schedules,
    /// By first revision. This and the next four fields serve only `replay::restore`.
    lineage_restores: OrdMap<Revision, lineage_restores::LineageRestore>,
    /// The due time, by id, of each pending schedule that a restore removed and nobody cancelled.
    displaced_schedules: OrdMap<String, i64>,
    cancellations: cancellations::Cancellations,
    /// One for each restore that displaced any, oldest first.
    displaced_headsets: Vec<Arc<displaced_headsets::DisplacedHeadsets>>,
    /// Encoded states, by the time of the restore that replaced their audit log. Backups omit them.
    displaced_logs: OrdMap<i64, bytes::Bytes>,
    /// The greatest `Request::rules_version` that was applied; 0 before version 3.
    pub(crate) rules_version: u32,
    pub(crate) relay_copy: relay_copy::RelayCopy,
    pub audit: AuditLog,
    pub alerts: AlertLog,
    pub administration_log: AdministrationLog,
    /// Their certificates are no longer accepted.
    pub removed_nodes: OrdSet<NodeId>,
    /// Added under rules version 3 or later, so `unenrolled_nodes` is complete for them.
    upgraded_nodes: OrdSet<NodeId>,
    /// Each got an enrolment token, and has never had a certificate, so it holds no version.
    pub unenrolled_nodes: OrdSet<NodeId>,
    pub(crate) results: keys::KeyResults,
    usage: limits::UsageCache,
}

impl State {
    pub fn find_account(&self, name: &str) -> Option<&Arc<Account>> {
        self.principals.find_account(name)
    }

    /// Returns the token `text`, unless it has expired at `time_ms`.
    pub fn find_token(&self, text: &str, time_ms: i64) -> Option<&Arc<Token>> {
        let token = self.principals.tokens.get(&hash_token(text))?;
        token.expires_at_ms.is_none_or(|expiry| time_ms < expiry).then_some(token)
    }

    /// Returns the request to submit, without its time. What this state would reject fails here, so
    /// that it does not enter the log.
    pub fn build_headset_request(&self, request: &HeadsetRequest) -> Result<Request, Rejection> {
        request.build_checked_request(self, false)
    }

    /// Returns the enrolled headset of a sign-in session.
    pub fn find_voice(&self, session_id: &str) -> Option<&VoiceRecord> {
        self.voices.find_record(session_id, &self.snapshot)
    }

    /// Returns what makes the browser users agree with the accounts and sessions at `time_ms`.
    pub fn derive_voice_endings(&self, time_ms: i64) -> Vec<Operation> {
        self.voices.derive_endings(&self.snapshot, (&self.principals, &self.sessions), time_ms)
    }

    /// Returns whether `node` has never had a certificate. `unenrolled_nodes` lacks the nodes that
    /// version 0.2.0 added; for those, the token that came with the addition must be unused.
    pub fn is_unenrolled(&self, node: &Node) -> bool {
        let mut tokens =
            self.enrolments.tokens.values().filter(|token| token.node == Some(node.id.0));
        self.unenrolled_nodes.contains(&node.id)
            || (!self.upgraded_nodes.contains(&node.id)
                && self.certificates.find_record(node.into()).is_none()
                && tokens.next().is_some_and(|token| self.is_unused_first_token(node, token))
                && tokens.next().is_none())
    }

    /// Returns false if the audit log has a later gap, which may hide a redemption.
    fn is_unused_first_token(&self, node: &Node, token: &EnrolmentToken) -> bool {
        const MAX_TOKEN_DELAY_MS: i64 = 10_000;
        let Some(origin) = token.origin.as_ref().filter(|_| !token.is_redeemed) else {
            return false;
        };
        let (start_ms, end_ms) = (origin.time_ms - MAX_TOKEN_DELAY_MS, origin.time_ms);
        let mut records = (self.audit).iter_selected(|segment| {
            segment.min_time_ms <= end_ms && start_ms <= segment.max_time_ms
        });
        let is_addition = |operation: &Operation| matches!(operation, Operation::AddNode(added) if *added.name == *node.name);
        records.any(|record| {
            (start_ms..=end_ms).contains(&record.time_ms)
                && self.audit.bases.get_next(&record.get_revision()).is_none()
                && record
                    .delta
                    .decode_change()
                    .unwrap_or_default()
                    .operations
                    .iter()
                    .any(is_addition)
        })
    }

    /// Returns the revision that `version` denotes since the last restore. A forced recovery starts a
    /// lineage, but keeps the versions.
    pub fn resolve_version(&self, version: Version) -> Revision {
        let mut revision = Revision { version, ..self.snapshot.revision };
        for (first, replaced) in self.snapshot.recovery.replaced_revisions.iter().rev() {
            if first.lineage == revision.lineage
                && first.version == replaced.version
                && version <= first.version
            {
                revision.lineage = replaced.lineage;
            }
        }
        revision
    }

    pub fn find_audit_record(&self, version: Version) -> Option<Arc<AuditRecord>> {
        let revision = self.resolve_version(version);
        self.audit.iter_from(revision).next().filter(|record| record.get_revision() == revision)
    }

    /// Returns the snapshot at `version`, if the audit log reaches back that far.
    pub fn rebuild_snapshot(&self, version: Version) -> Option<Snapshot> {
        self.rebuild_revision(Revision { version, ..self.snapshot.revision })
            .or_else(|| self.rebuild_revision(self.resolve_version(version)))
    }

    pub fn rebuild_revision(&self, revision: Revision) -> Option<Snapshot> {
        if revision >= self.snapshot.revision {
            return (revision == self.snapshot.revision).then(|| self.snapshot.clone());
        }
        self.audit.rebuild_revision(revision)
    }

    /// Drops old audit records until at most `max_size` bytes, or only the newest, are left.
    pub fn trim_audit(&mut self, max_size: usize) {
        self.audit.trim_segments(max_size);
    }
}
