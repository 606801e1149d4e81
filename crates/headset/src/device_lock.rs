//! Locks a pooled device unless its holder is the person whose badge it read last. See
//! `journal/headset-requests.md`.

use std::num::NonZeroU32;

use quayvox_protocol::access::{BadgeOwner, RequestAction};
use quayvox_routing::{UserId, UserKind, Version, View, fold_number};
use ring::pbkdf2;

use crate::requests::RequestResult;

/// Takes well under one audio block, because the engine's thread runs it.
const DIGEST_ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(256).unwrap();
/// Stands for the badge of a holder whom an operator has signed in, or has given a new badge.
const OPERATOR_DIGEST: [u8; 1] = [0];
/// A request that changes nothing, because no call has this id. Only a majority can reject it.
pub(crate) const CONTACT_CHECK: RequestAction = RequestAction::EndCall(0);

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct LockRecord {
    #[prost(fixed64, optional, tag = 1)]
    salt: Option<u64>,
    /// Of the last badge. It is empty after a sign-out.
    #[prost(bytes, tag = 2)]
    last_digest: Vec<u8>,
    /// Of the badge that signed in at `accepted_version`.
    #[prost(bytes, tag = 3)]
    accepted_digest: Vec<u8>,
    #[prost(uint64, tag = 4)]
    accepted_version: u64,
    /// `User::holding_changed_at` of the last view.
    #[prost(uint64, tag = 5)]
    applied_version: u64,
    /// The sign-ins that may have applied, or may yet apply, without a reply.
    #[prost(uint32, tag = 6)]
    unresolved_count: u32,
    /// The holder has signed out, whichever other badges were read since.
    #[prost(bool, tag = 7)]
    has_signed_out: bool,
    /// `User::badge_serial` of the last view.
    #[prost(uint32, optional, tag = 8)]
    badge_serial: Option<u32>,
    /// The replies to `CONTACT_CHECK` that must arrive before the last badge counts as the holder's.
    /// Until then, the view that accepted it may have lacked a change of that badge.
    #[prost(uint32, tag = 9)]
    pending_check_count: u32,
    /// The user of the last view.
    #[prost(uint32, tag = 10)]
    acting_user: u32,
    /// That of the latest accepted request after which the holder's badge was still the last one.
    #[prost(uint64, tag = 11)]
    continued_version: u64,
    /// The holder whose badge has followed a sign-out that may still apply.
    #[prost(message, optional, tag = 12)]
    resumed_owner: Option<BadgeOwner>,
    /// Like `unresolved_count`, for `RequestAction::ResumeHolding`.
    #[prost(bool, tag = 13)]
    has_unresolved_resumption: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum HoldingChange {
    /// It follows from requests that precede the holder's latest badge, or repeat it.
    Continued,
    Replaced,
}

impl LockRecord {
    /// Assumes that a sign-in and a sign-out have followed this record and were lost. The accepted
    /// badge still unlocks the holding that it began.
    pub fn mark_outdated(&mut self) {
        if self.accepted_version.max(self.continued_version) != self.applied_version {
            // No view has shown the user and the `badge_serial` of the accepted badge.
            *self = Self::default();
        }
        self.unresolved_count = self.unresolved_count.saturating_add(1);
        self.record_sign_out();
    }

    fn record_sign_out(&mut self) {
        self.last_digest.clear();
        (self.has_signed_out, self.resumed_owner) = (true, None);
    }
}

pub(crate) struct DeviceLock {
    /// The subject of the certificate.
    device: UserId,
    record: LockRecord,
    pub was_locked_since_pong: bool,
    /// Each holder starts with no talk channel, until the shell selects one.
    pub suspends_selection: bool,
    pub has_selection_reset: bool,
    /// `Some` from a badge until its sign-in fails or is in the view.
    pub pending_settings: Option<HolderSettings>,
}

/// What the owner of a badge has set before the view that resets the device's settings.
#[derive(Clone, Copy, Default)]
pub(crate) struct HolderSettings {
    pub has_talk_mode: bool,
    pub has_lone_worker_interval: bool,
    /// The user whom an emergency has named meanwhile.
    pub alert_sender: Option<UserId>,
}

impl DeviceLock {
    pub fn new(device: UserId, record: &LockRecord) -> Self {
        Self {
            device,
            record: record.clone(),
            was_locked_since_pong: false,
            suspends_selection: false,
            has_selection_reset: false,
            pending_settings: None,
        }
    }

    pub fn get_record(&self) -> &LockRecord {
        &self.record
    }

    pub fn is_pooled(&self, view: &View) -> bool {
        view.user.kind == UserKind::Device || view.user.id != self.device
    }

    /// Returns the person whose routes the headset may use.
    pub fn get_wearer(&self, view: &View) -> Option<UserId> {
        let record = &self.record;
        let is_match = view.user.kind != UserKind::Device
            && view.user.holding_changed_at.0 == record.accepted_version
            && record.last_digest == record.accepted_digest;
        (is_match || !self.is_pooled(view)).then_some(view.user.id)
    }

    /// Returns the user whom an emergency names: the holder, or after a sign-out the device.
    pub fn get_alert_sender(&self, view: &View) -> UserId {
        let is_held = self.has_current_holder(view) && !self.needs_sign_out(view);
        if is_held { view.user.id } else { self.device }
    }

    /// Returns whether `view` still has a holder who has signed out on this device.
    pub fn needs_sign_out(&self, view: &View) -> bool {
        self.has_current_holder(view)
            && (self.record.last_digest.is_empty() || self.record.has_signed_out)
    }

    /// Returns whether `view` has a holder whom no accepted request has replaced.
    pub fn has_current_holder(&self, view: &View) -> bool {
        view.user.id != self.device && self.record.applied_version >= self.record.accepted_version
    }

    /// Returns the last known change of the holder.
    pub fn get_device_version(&self) -> Version {
        let record = &self.record;
        Version(record.applied_version.max(record.accepted_version).max(record.continued_version))
    }

    /// Returns the holder, if the last badge is theirs. A sign-out that preceded it may have applied.
    fn find_badge_owner(&self) -> Option<BadgeOwner> {
        let record = &self.record;
        let is_held = record.accepted_version == record.applied_version
            && record.acting_user != self.device.0;
        let holder = (record.badge_serial.filter(|_| is_held))
            .map(|badge_serial| BadgeOwner { user: record.acting_user, badge_serial });
        let is_match =
            record.last_digest == record.accepted_digest && !record.last_digest.is_empty();
        holder.or(record.resumed_owner).filter(|_| is_match)
    }

    /// Returns the holder to sign in again, because a sign-out has applied after their badge.
    pub fn find_resumed_owner(&self) -> Option<BadgeOwner> {
        self.find_badge_owner().filter(|_| self.record.acting_user == self.device.0)
    }

    pub fn has_unresolved_resumption(&self) -> bool {
        self.record.has_unresolved_resumption
    }

    /// Returns the request for `find_resumed_owner`, unless a sign-in is already accepted.
    pub fn start_resumption(&mut self) -> Option<RequestAction> {
        let is_current = self.get_device_version().0 == self.record.applied_version;
        let owner = self.find_resumed_owner().filter(|_| is_current)?;
        self.record.has_unresolved_resumption = true;
        Some(RequestAction::ResumeHolding(owner))
    }

    fn compute_digest(&self, badge: &str) -> Vec<u8> {
        let (salt, mut digest) = (self.record.salt.unwrap_or_default().to_be_bytes(), vec![0; 16]);
        pbkdf2::derive(
            pbkdf2::PBKDF2_HMAC_SHA256,
            DIGEST_ITERATION_COUNT,
            &salt,
            fold_number(badge).as_bytes(),
            &mut digest,
        );
        digest
    }

    /// `random_bits` become the salt at the first badge.
    pub fn record_badge(&mut self, badge: &str, random_bits: u64) {
        self.record.salt.get_or_insert(random_bits);
        let digest = self.compute_digest(badge);
        self.pending_settings.take_if(|_| digest != self.record.last_digest);
        self.record.last_digest = digest;
        if self.record.acting_user == self.device.0 {
            self.record.resumed_owner = None;
        } else if self.record.has_signed_out {
            self.record.resumed_owner = self.find_badge_owner();
        }
        self.record.has_signed_out &= self.record.last_digest != self.record.accepted_digest;
    }

    /// Records that the last badge was accepted with no reply. After an outage, the first reply can
    /// precede the view.
    pub fn require_contact_check(&mut self, has_outage: bool) {
        self.record.pending_check_count =
            self.record.pending_check_count.max(1 + u32::from(has_outage));
    }

    pub fn needs_contact_check(&self) -> bool {
        self.record.pending_check_count > 0
    }

    pub fn record_contact_check(&mut self, result: &RequestResult) {
        match result {
            _ if !self.needs_contact_check() => {}
            RequestResult::Rejected(_) => self.record.pending_check_count -= 1,
            _ => self.require_contact_check(true),
        }
    }

    pub fn is_accepted_badge(&self, badge: &str) -> bool {
        self.compute_digest(badge) == self.record.accepted_digest
    }

    pub fn record_sign_in_request(&mut self) {
        self.record.unresolved_count = self.record.unresolved_count.saturating_add(1);
        self.pending_settings.get_or_insert_default();
    }

    pub fn record_sign_out(&mut self) {
        self.record.record_sign_out();
        self.pending_settings = None;
    }

    /// `is_signing_in` is whether a further sign-in is queued.
    pub fn record_result(
        &mut self,
        action: &RequestAction,
        result: &RequestResult,
        is_signing_in: bool,
    ) {
        let (digest, is_sign_in) = match action {
            RequestAction::SignIn(badge) => (self.compute_digest(badge), true),
            RequestAction::SignOut(()) => (Vec::new(), false),
            RequestAction::ResumeHolding(_) if matches!(result, RequestResult::Rejected(_)) => {
                (self.record.resumed_owner, self.record.has_unresolved_resumption) = (None, false);
                return;
            }
            RequestAction::ResumeHolding(_) => (self.record.accepted_digest.clone(), false),
            _ => return,
        };
        if is_sign_in && !is_signing_in && !matches!(result, RequestResult::Accepted(_)) {
            self.pending_settings = None;
        }
        if let RequestResult::Accepted(version) = result {
            let is_continued = match action {
                RequestAction::SignOut(()) => self.record.resumed_owner.is_some(),
                _ => digest == self.record.accepted_digest,
            };
            if is_continued && self.find_badge_owner().is_some() {
                self.record.continued_version = version.0;
            } else {
                (self.record.accepted_digest, self.record.accepted_version) = (digest, version.0);
                self.record.resumed_owner = None;
            }
            // Each earlier request now conflicts.
            self.record.unresolved_count = is_signing_in.into();
            self.record.pending_check_count = 0;
        } else if is_sign_in && !matches!(result, RequestResult::Unconfirmed(_)) {
            // It never applies, so the next holder in a view is an operator's choice.
            self.record.unresolved_count = self.record.unresolved_count.saturating_sub(1);
        }
    }

    /// The badge may now be another person's. Its former owner stays signed in, unless that person
    /// may already have presented it.
    fn invalidate_accepted_badge(&mut self) {
        let record = &mut self.record;
        let is_checked = std::mem::take(&mut record.pending_check_count) == 0;
        if is_checked && record.last_digest == record.accepted_digest {
            record.last_digest = OPERATOR_DIGEST.into();
        }
        record.accepted_digest = OPERATOR_DIGEST.into();
    }

    /// Returns `None` unless someone has signed in or out. `is_signing_in` is whether a request is queued.
    pub fn apply_view(&mut self, view: &View, is_signing_in: bool) -> Option<HoldingChange> {
        let version = view.user.holding_changed_at;
        if !self.is_pooled(view) {
            return None;
        }
        let previous_owner = self.find_badge_owner();
        let previous_user = std::mem::replace(&mut self.record.acting_user, view.user.id.0);
        let previous_serial = self.record.badge_serial.replace(view.user.badge_serial);
        if version.0 == self.record.applied_version {
            // A record of an earlier release has no serial.
            let may_have_changed = view.user.badge_serial > 1 && view.user.changed_at > version;
            // A forced recovery can give the version to the sign-in of another user.
            let is_foreign = ![0, view.user.id.0].contains(&previous_user)
                && (self.record.has_signed_out || self.needs_contact_check());
            if (is_foreign
                || previous_serial
                    .map_or(may_have_changed, |serial| serial != view.user.badge_serial))
                && version.0 == self.record.accepted_version
            {
                self.invalidate_accepted_badge();
            }
            return None;
        }
        let is_by_operator = version > self.get_device_version()
            && self.record.unresolved_count == 0
            && !self.record.has_unresolved_resumption;
        let (record, has_holder) = (&mut self.record, view.user.kind != UserKind::Device);
        let owner = BadgeOwner { user: view.user.id.0, badge_serial: view.user.badge_serial };
        let mut is_continued = false;
        if is_by_operator && has_holder {
            (record.last_digest, record.accepted_digest) =
                (OPERATOR_DIGEST.into(), OPERATOR_DIGEST.into());
            record.accepted_version = version.0;
        } else if version.0 < record.applied_version {
            // A restore from backup has brought back an earlier holder.
            (record.accepted_version, record.continued_version) = (0, 0);
        } else if !has_holder {
            is_continued = previous_owner.and(record.resumed_owner).is_some();
        } else if previous_owner == Some(owner) || version.0 == record.continued_version {
            record.accepted_version = record.accepted_version.max(version.0);
            is_continued = previous_owner == Some(owner);
        }
        record.resumed_owner.take_if(|_| !is_continued);
        record.has_unresolved_resumption = false;
        (record.applied_version, record.pending_check_count) = (version.0, 0);
        record.has_signed_out = record.last_digest.is_empty();
        if !is_signing_in {
            // Each earlier request now conflicts.
            record.unresolved_count = 0;
        }
        Some(if is_continued { HoldingChange::Continued } else { HoldingChange::Replaced })
    }
}

#[test]
fn a_record_without_a_serial_keeps_its_badge_only_if_that_cannot_have_changed() {
    use quayvox_routing::{Operation, Snapshot};
    let change = Operation::add_user("anna").into();
    let snapshot = Snapshot::default().apply_change(&change).unwrap().snapshot;
    let results = [(1, 9), (2, 5), (2, 9)].map(|(badge_serial, changed_at)| {
        let mut view = snapshot.build_view(UserId(1)).unwrap();
        let user = std::sync::Arc::make_mut(&mut view.user);
        (user.badge_serial, user.changed_at) = (badge_serial, Version(changed_at));
        user.holding_changed_at = Version(5);
        let record = LockRecord { applied_version: 5, ..LockRecord::default() };
        let mut lock = DeviceLock::new(UserId(2), &record);
        let result = RequestResult::Accepted(Version(5));
        lock.record_result(&RequestAction::SignIn("temp".into()), &result, false);
        lock.apply_view(&view, false);
        lock.is_accepted_badge("temp")
    });
    assert_eq!(results, [true, true, false]);
}

#[test]
fn an_outdated_record_accepts_its_badge_only_for_the_user_and_serial_that_it_has_seen() {
    use quayvox_routing::{Operation, Snapshot};
    let change = Operation::add_user("anna").into();
    let snapshot = Snapshot::default().apply_change(&change).unwrap().snapshot;
    let mut view = snapshot.build_view(UserId(1)).unwrap();
    std::sync::Arc::make_mut(&mut view.user).holding_changed_at = Version(5);
    // A forced recovery can give version 5 to another user's sign-in.
    let results = [(1, 5), (3, 5), (2, 4)].map(|(acting_user, applied_version)| {
        let badge_serial = Some(view.user.badge_serial);
        let record =
            LockRecord { acting_user, applied_version, badge_serial, ..Default::default() };
        let mut lock = DeviceLock::new(UserId(2), &record);
        let result = RequestResult::Accepted(Version(5));
        lock.record_result(&RequestAction::SignIn("temp".into()), &result, false);
        lock.record.mark_outdated();
        lock.apply_view(&view, false);
        assert_eq!(lock.get_wearer(&view), None);
        lock.record_badge("temp", 0);
        lock.get_wearer(&view)
    });
    assert_eq!(results, [Some(UserId(1)), None, None]);
}
