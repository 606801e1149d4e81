//! Enrolment tokens, and the origin of each headset.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use quayvox_routing::operation::{RevokeHeadset, SignOut};
use quayvox_routing::{
    Applied, HeadsetId, NodeId, Operation, SiteId, Snapshot, User, UserId, UserKind,
};

use super::changes::{SiteLimit, reject_enrolment};
use super::records::retain_records;
use super::validation::{check_limit, reject_as_invalid};
use crate::*;

const MAX_TOKEN_COUNT: usize = 1 << 18;
/// Expired tokens are removed whenever their count is a multiple of this.
const EXPIRY_SCAN_INTERVAL: usize = 256;
/// Per user. Beyond this, the oldest revoked id is forgotten.
const MAX_REVOKED_HEADSET_COUNT: usize = 256;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Enrolments {
    /// By hash.
    pub tokens: OrdMap<Bytes, Arc<EnrolmentToken>>,
    /// Revoked headsets stay, so that their ids, and with them their certificates, never return.
    pub headsets: OrdMap<(UserId, HeadsetId), Arc<HeadsetRecord>>,
    /// How often unused tokens were revoked. Relays hold it, because tokens are too many to list.
    pub(super) revocation_count: u64,
}

impl Enrolments {
    /// Returns a summary for the administration log.
    pub(super) fn add_token(
        &mut self,
        request: &Request,
        token: &EnrolmentToken,
        snapshot: &Snapshot,
    ) -> Result<String, Rejection> {
        let subject = check_subject(request, token, snapshot)?;
        if self.tokens.len().is_multiple_of(EXPIRY_SCAN_INTERVAL) {
            retain_records(&mut self.tokens, |token| request.time_ms < token.expires_at_ms);
        }
        check_limit("enrolment tokens", self.tokens.len(), MAX_TOKEN_COUNT)?;
        let mut record = EnrolmentToken { origin: request.build_origin(), ..token.clone() };
        if let Some(rack) = &mut record.rack {
            rack.created_at_version = snapshot.revision.version.0;
        }
        self.tokens.entry(token.hash.clone()).or_insert(Arc::new(record));
        Ok(format!("create an enrolment token for {subject}"))
    }

    /// Returns a summary for the administration log.
    pub(super) fn revoke_token(
        &mut self,
        request: &Request,
        hash_prefix: &[u8],
        principals: &Principals,
        snapshot: &Snapshot,
    ) -> Result<String, Rejection> {
        let next = self.tokens.get_next(hash_prefix).map(|(_, token)| token.clone());
        let token = next.filter(|token| token.hash.starts_with(hash_prefix)).ok_or_else(|| {
            RejectionKind::NotFound.with_message("the enrolment token has expired or was revoked")
        })?;
        let subject = check_subject(request, &token, snapshot)?;
        if token.node.is_some() && !principals.has_rights(&request.actor, AccessRole::Admin, &[]) {
            return Err(RejectionKind::Forbidden
                .with_message("only an admin may revoke a node's enrolment token"));
        }
        if token.is_redeemed {
            let message = format!("the enrolment token for {subject} has already been used");
            return Err(RejectionKind::Conflict.with_message(message));
        }
        self.revoke_tokens(|other| other.hash == token.hash);
        Ok(format!("revoke an enrolment token for {subject}"))
    }

    /// Revokes the unused tokens that `is_revoked` accepts, and returns their count.
    pub(super) fn revoke_tokens(&mut self, is_revoked: impl Fn(&EnrolmentToken) -> bool) -> usize {
        let previous_count = self.tokens.len();
        retain_records(&mut self.tokens, |token| token.is_redeemed || !is_revoked(token));
        self.revocation_count += u64::from(self.tokens.len() < previous_count);
        previous_count - self.tokens.len()
    }

    /// Precedes an undo or a restore, which may return a removed user's id. Returns whether it revoked any.
    pub(super) fn revoke_tokens_of_absent_users(&mut self, snapshot: &Snapshot) -> bool {
        let is_revoked = |token: &EnrolmentToken| {
            !token.is_redeemed
                && token.user.is_some_and(|id| !snapshot.users.contains_key(&UserId(id)))
        };
        self.tokens.values().any(|token| is_revoked(token)) && self.revoke_tokens(is_revoked) > 0
    }

    /// Removes the unused tokens of users whom `applied` moves out of their creator's sites, so that
    /// moving a user back does not revive one.
    pub(super) fn remove_tokens_of_moved_users(
        &mut self,
        principals: &Principals,
        before: &Snapshot,
        applied: &Applied,
    ) {
        let has_moved = |id: &UserId| {
            let sides = before.users.get(id).zip(applied.snapshot.users.get(id));
            sides.is_some_and(|(old, new)| old.site != new.site)
        };
        if applied.affected.users.iter().any(has_moved) {
            let is_valid = |token: &EnrolmentToken| {
                token.is_redeemed || token.is_authorized(principals, &applied.snapshot)
            };
            for token in self.tokens.clone().values().filter(|token| !is_valid(token)) {
                self.tokens.remove(&token.hash);
            }
        }
    }

    /// Returns the token with `hash`, if it can be redeemed at `time_ms`.
    pub fn check_redemption(
        &self,
        hash: &Bytes,
        time_ms: i64,
        principals: &Principals,
        snapshot: &Snapshot,
    ) -> Result<Arc<EnrolmentToken>, Rejection> {
        let has_node = |id| snapshot.topology.nodes.contains_key(&NodeId(id));
        let has_user = |id| snapshot.users.contains_key(&UserId(id));
        let has_site = |id| snapshot.topology.sites.contains_key(&SiteId(id));
        let cause = match self.tokens.get(hash) {
            None => "is unknown, or was revoked",
            Some(token) if token.is_redeemed => "has already been used",
            Some(token) if time_ms >= token.expires_at_ms => "has expired",
            Some(token) if !token.node.is_none_or(has_node) => "is for a node that was removed",
            Some(token) if !token.user.is_none_or(has_user) => "is for a user who was removed",
            Some(token) if !token.get_rack_site().is_none_or(has_site) => {
                "is for a site that was removed"
            }
            Some(token) if !token.is_authorized(principals, snapshot) => {
                "was created by someone who may no longer issue it"
            }
            Some(token) => return Ok(token.clone()),
        };
        let message = format!("the enrolment token {cause}; ask for a new one");
        Err(RejectionKind::Forbidden.with_message(message))
    }

    pub(super) fn mark_redeemed(&mut self, hash: &Bytes) {
        let token = Arc::make_mut(&mut self.tokens[hash]);
        token.is_redeemed = token.rack.as_mut().is_none_or(|rack| {
            rack.remaining_count = rack.remaining_count.saturating_sub(1);
            rack.remaining_count == 0
        });
    }

    /// A pooled device is one unit, because each of its headsets acts as its holder. If `applied`
    /// enrols one, the same version revokes the earlier unit and the spare tokens, and signs out the
    /// earlier unit's holder.
    pub(super) fn replace_units(&mut self, before: &Snapshot, applied: &Applied) -> Vec<Operation> {
        let (mut operations, mut enrolled_ids) = (Vec::new(), BTreeSet::new());
        let users = applied.affected.users.iter().filter_map(|id| applied.snapshot.users.get(id));
        for device in users.filter(|user| user.kind == UserKind::Device) {
            if let Some((newest, earlier)) = device.headsets.split_last()
                && !before.is_enrolled(device.id, *newest)
            {
                enrolled_ids.insert(Some(device.id.0));
                operations.extend(build_revocations(device, earlier));
                if device.holder.is_some() && !earlier.is_empty() {
                    operations.push(SignOut { device: device.name.to_string() }.into());
                }
            }
        }
        if !enrolled_ids.is_empty() {
            self.revoke_tokens(|token| enrolled_ids.contains(&token.user));
        }
        operations
    }

    /// Records the headsets that `applied` adds to `before`. Fails if one was revoked earlier.
    pub(super) fn record_headsets(
        &mut self,
        origin: &Origin,
        before: &Snapshot,
        applied: &Applied,
    ) -> Result<(), Rejection> {
        let mut records = self.headsets.clone();
        for &id in &applied.affected.users {
            let own_records = self.headsets.range((id, HeadsetId(0))..=(id, HeadsetId(u32::MAX)));
            let Some(user) = applied.snapshot.users.get(&id) else {
                own_records.for_each(|(key, _)| drop(records.remove(key)));
                continue;
            };
            let added = user.headsets.iter().filter(|headset| !before.is_enrolled(id, **headset));
            for &headset in added {
                let record =
                    HeadsetRecord { user: id.0, headset: headset.0, origin: origin.clone() };
                if records.insert((id, headset), Arc::new(record)).is_some() {
                    return Err(RejectionKind::Forbidden.with_message(format!(
                        "headset {headset} of {:?} was revoked; enrol it with a new key",
                        user.name
                    )));
                }
            }
            let mut revoked: Vec<_> =
                own_records.filter(|((_, headset), _)| !user.headsets.contains(headset)).collect();
            revoked.sort_by_key(|(_, record)| std::cmp::Reverse(record.origin.time_ms));
            for (key, _) in revoked.into_iter().skip(MAX_REVOKED_HEADSET_COUNT) {
                records.remove(key);
            }
        }
        self.headsets = records;
        Ok(())
    }
}

pub fn build_revocations(user: &User, headsets: &[HeadsetId]) -> Vec<Operation> {
    let ids = headsets.iter();
    ids.map(|id| RevokeHeadset { user: user.name.to_string(), headset: id.0 }.into()).collect()
}

impl EnrolmentToken {
    fn get_rack_site(&self) -> Option<u32> {
        self.rack?.site
    }

    /// Returns whether the token's creator could still create it.
    pub fn is_authorized(&self, principals: &Principals, snapshot: &Snapshot) -> bool {
        let role = if self.node.is_some() { AccessRole::Admin } else { AccessRole::Dispatcher };
        let site = self.user.and_then(|id| Some(snapshot.users.get(&UserId(id))?.site?.0));
        let site = site.or(self.get_rack_site());
        let origin = self.origin.as_ref();
        origin.is_none_or(|origin| principals.has_rights(&origin.actor, role, site.as_slice()))
    }
}

/// Returns a description of the user or node of `token`, if the actor of `request` may change it.
fn check_subject(
    request: &Request,
    token: &EnrolmentToken,
    snapshot: &Snapshot,
) -> Result<String, Rejection> {
    let user = token.user.and_then(|id| snapshot.users.get(&UserId(id)));
    let node = token.node.and_then(|id| snapshot.topology.nodes.get(&NodeId(id)));
    if let Some(rack) = token.rack.filter(|_| token.user.is_none() && token.node.is_none()) {
        let site = rack.site.map(SiteId);
        let name =
            site.and_then(|id| snapshot.topology.sites.get(&id)).map_or("", |site| &site.name);
        SiteLimit::from(request).check_site("site", name, site)?;
        return Ok(format!("{} pooled devices of site {name:?}", rack.remaining_count));
    }
    let (kind, name, site) = match (user, node) {
        (Some(user), None) if !user.get_capabilities().is_enrollable => {
            return Err(reject_enrolment(user));
        }
        (Some(user), None) if user.line.is_some() => {
            return Err(reject_as_invalid(format!(
                "{:?} is a line; only bridges use it",
                user.name
            )));
        }
        (Some(user), None) => ("user", &user.name, user.site),
        (None, Some(node)) => ("node", &node.name, None),
        _ => return Err(reject_as_invalid("an enrolment token needs one existing user or node")),
    };
    SiteLimit::from(request).check_site(kind, name, site)?;
    Ok(format!("{kind} {name:?}"))
}
