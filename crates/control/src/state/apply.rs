//! Applies committed requests. Every node computes the same state and the same result.

use std::sync::Arc;

use bytes::Bytes;
use quayvox_routing::operation::{AddHeadset, SetHeadsetProfile};
use quayvox_routing::{
    Applied, Change, NodeId, Profile, Revision, RotationPhase, Snapshot, UserId,
};

use super::changes::prepare_change;
use super::digests::{compute_fingerprint, digest_key};
use super::enrolments::build_revocations;
use super::inverse::InverseParts;
use super::keys::KeyResult;
use super::relay_copy::build_recovery_update;
use super::replay;
use super::validation::{reject_as_invalid, reject_as_missing};
use crate::*;

pub(crate) type CommandResult = Result<Revision, Rejection>;
type EditResult = Result<(), Rejection>;

impl State {
    pub(crate) fn new(snapshot: &Snapshot, admin_token: &str) -> Self {
        let mut state = Self { rules_version: RULES_VERSION, ..Self::default() };
        state.replace_snapshot(snapshot.clone());
        let token = Token {
            hash: hash_token(admin_token),
            name: "admin".into(),
            role: AccessRole::Admin.into(),
            ..Token::default()
        };
        state.principals.tokens.insert(token.hash.clone(), Arc::new(token));
        state
    }

    pub fn apply_request(&mut self, request: &Request) -> CommandResult {
        self.apply_prepared_request(request, None)
    }

    /// Has the result of [`Self::apply_request`], whatever `prepared` is.
    pub fn apply_prepared_request(
        &mut self,
        request: &Request,
        prepared: Option<PreparedRequest>,
    ) -> CommandResult {
        self.record_rules_version(request);
        self.find_result(request).unwrap_or_else(|| {
            let decoded = replay::remove_ignored_fields(request);
            let result = self.execute_atomically(&decoded, prepared);
            let result = result.map(|()| self.snapshot.revision);
            let stored =
                KeyResult { fingerprint: compute_fingerprint(request), result: result.clone() };
            self.results.insert(digest_key(&request.actor, &request.key), stored);
            result
        })
    }

    /// Returns whether `key` of `actor` has a committed result.
    pub fn has_key(&self, actor: &str, key: &str) -> bool {
        self.get_key_result(actor, key).is_some()
    }

    pub fn get_key_result(&self, actor: &str, key: &str) -> Option<&Result<Revision, Rejection>> {
        Some(&self.results.get(digest_key(actor, key))?.result)
    }

    /// Returns whether the key of `request` has a committed result for a different command.
    pub fn has_key_conflict(&self, request: &Request) -> bool {
        let stored = self.results.get(digest_key(&request.actor, &request.key));
        stored.is_some_and(|stored| !stored.matches_command(request))
    }

    pub(crate) fn find_result(&self, request: &Request) -> Option<CommandResult> {
        let stored = self.results.get(digest_key(&request.actor, &request.key))?;
        if !stored.matches_command(request) {
            let message =
                format!("key {:?} belongs to a different request; use a new key", request.key);
            return Some(Err(RejectionKind::Conflict.with_message(message)));
        }
        Some(stored.result.clone())
    }

    /// Restores the state if the command fails.
    fn execute_atomically(
        &mut self,
        request: &Request,
        prepared: Option<PreparedRequest>,
    ) -> EditResult {
        let before = self.clone();
        let result = self.execute_command(request, prepared);
        match result {
            Ok(()) => self.update_relay_copy(&before, request),
            Err(_) => *self = before,
        }
        result
    }

    fn execute_command(
        &mut self,
        request: &Request,
        prepared: Option<PreparedRequest>,
    ) -> EditResult {
        let Request { actor, credential, session_id, session_start, .. } = request;
        // An entry from format 2 has no `session_start`, and so is subject to no cutoff.
        let session_start = session_start.map_or(Revision::new(u32::MAX, u64::MAX), Revision::from);
        if credential.iter().any(|credential| !self.principals.is_current(credential))
            || session_id.iter().any(|id| self.sessions.has_ended(id, actor, session_start))
        {
            let message = format!("the credential of {actor:?} was revoked or changed");
            return Err(RejectionKind::Forbidden.with_message(message));
        }
        let Some(command) = &request.command else {
            return Err(reject_as_invalid("the request has no known command"));
        };
        let Revision { lineage, version } = self.snapshot.revision;
        let (next_version, previous_principals) = (version.0 + 1, self.principals.clone());
        let Self { snapshot, principals, sessions, enrolments, schedules, .. } = self;
        schedules.extend_reports(&request.superseded_reports);
        let (mut is_revocation, mut cancelled) = (false, None);
        let mut summary = match command {
            Command::Change(command) => return self.execute_prepared(request, command, prepared),
            Command::RedeemEnrolmentToken(redemption) => {
                return self.redeem_token(request, redemption);
            }
            Command::Headset(command) => {
                let change = command.derive_operation(snapshot, &self.badges)?.into();
                return self.execute_change(request, &ChangeCommand::new(&change));
            }
            Command::StartVoice(start) => {
                let operations = self.voices.derive_start(request, start.headset, snapshot)?;
                if !operations.is_empty() {
                    self.execute_change(request, &ChangeCommand::new(&Change { operations }))?;
                }
                return self.voices.record_start(request, start, &self.snapshot);
            }
            Command::AddGuest(guest) => return self.add_guest(request, guest),
            Command::CopyBacklog(()) => return Ok(()),
            Command::EndVoices(()) => {
                self.publish_revocation(request);
                return Ok(());
            }
            Command::Provision(provision) => return self.execute_provision(request, provision),
            Command::RunScheduled(run) => return self.run_schedule(request, run, prepared),
            Command::Restore(restore) => {
                *self = replay::restore::build_restored_state(self, request, restore)?;
                return Ok(());
            }
            Command::RecordAlerts(AlertRecords { records }) => {
                let events = records.iter().flat_map(|record| self.alerts.merge_record(record));
                events.for_each(|event| self.administration_log.append_event(event, request));
                return Ok(());
            }
            Command::RecordEvacuations(EvacuationUpdates { updates }) => {
                let events =
                    updates.iter().flat_map(|update| self.evacuations.merge_update(update, true));
                events.for_each(|event| self.administration_log.append_event(event, request));
                return Ok(());
            }
            Command::RecordCertificates(records) => {
                self.certificates.merge_records(records, snapshot);
                for node in records.records.iter().filter_map(|record| record.device.get_node()) {
                    self.unenrolled_nodes.remove(&node);
                }
                return Ok(());
            }
            Command::PutAccount(account) => {
                principals.put_account(request, account.clone(), next_version)?
            }
            Command::CreateAccount(account) => {
                principals.create_account(request, account, next_version)?
            }
            Command::UpdateAccount(update) => {
                principals.update_account(request, update, next_version)?
            }
            Command::RemoveAccount(target) => {
                // Such a session would otherwise create the account again.
                let account = principals.find_account(&target.name);
                if account.is_some_and(|account| account.provider_identity.is_some()) {
                    let cutoff = Revision::new(lineage.0, next_version);
                    sessions.revoke_sessions(Some(&target.name), cutoff, |_| true);
                }
                principals.remove_account(target)?
            }
            Command::PutProviderSession(record) => {
                match record.apply_to(request, (principals, sessions), next_version)? {
                    Some(summary) => summary,
                    None => return Ok(()),
                }
            }
            Command::SetRecordingRight(right) => right.apply_to(principals, next_version)?,
            Command::RemoveAccountByName(name) => principals
                .remove_account(&AccountTarget { name: name.clone(), base_version: None })?,
            Command::AddToken(token) => principals.add_token(request, token)?,
            Command::RevokeToken(name) => principals.revoke_token(name)?,
            Command::PutSession(session) => {
                is_revocation = sessions.put_session(session, request.time_ms)?;
                if !is_revocation {
                    return Ok(());
                }
                format!("end session {} of {:?}", session.id, session.account)
            }
            Command::RevokeSessions(SessionRevocation { account, id, .. }) => {
                is_revocation = true;
                sessions.revoke_sessions(
                    Some(account),
                    Revision::new(lineage.0, next_version),
                    |session| id.as_ref().is_none_or(|id| *id == session.id),
                );
                let subject =
                    id.as_ref().map_or("all sessions".into(), |id| format!("session {id}"));
                format!("end {subject} of {account:?}")
            }
            Command::AddEnrolmentToken(token) => {
                let node = token.node.and_then(|id| snapshot.topology.nodes.get(&NodeId(id)));
                let unenrolled = node.filter(|node| {
                    let mut tokens = enrolments.tokens.values();
                    self.upgraded_nodes.contains(&node.id)
                        && self.certificates.find_record((*node).into()).is_none()
                        && tokens.all(|other| other.node != token.node)
                });
                self.unenrolled_nodes.extend(unenrolled.map(|node| node.id));
                enrolments.add_token(request, token, snapshot)?
            }
            Command::RevokeEnrolmentToken(hash_prefix) => {
                is_revocation = true;
                enrolments.revoke_token(request, hash_prefix, principals, snapshot)?
            }
            Command::Schedule(schedule) => schedules.add_schedule(request, schedule)?,
            Command::CancelScheduled(id) => {
                cancelled = schedules.find_pending(id).cloned();
                is_revocation = cancelled.is_some();
                schedules.cancel_schedule(request, id)?
            }
            Command::DismissScheduled(id) => schedules.dismiss_schedule(request, id)?,
            Command::KeepScheduled(id) => schedules.keep_schedule(request, id, principals)?,
            Command::SuspendScheduled(id) => schedules.suspend_schedule(id)?,
            Command::ImportPlaces(import) => self.places.import_places(import)?,
            Command::AddWebhook(webhook) => self.webhooks.add_webhook(request, webhook)?,
            Command::RemoveWebhook(reference) => self.webhooks.remove_webhook(reference)?,
            Command::EditSiteAssets(command) => {
                self.site_assets.apply_command(request, command, &snapshot.topology)?
            }
            Command::LogAdministration(summary) => summary.clone(),
        };
        if request.has_rule(Rule::LoggedSites) {
            summary.extend(principals.describe_new_sites(&previous_principals, &snapshot.topology));
        }
        if *principals != previous_principals && previous_principals.check_edit(principals)? {
            is_revocation = true;
            if request.has_rule(Rule::Origins) {
                schedules.suspend_unauthorized(principals);
                enrolments.revoke_tokens(|token| !token.is_authorized(principals, snapshot));
            }
        }
        self.administration_log.append_record(request, summary);
        if is_revocation {
            self.publish_revocation(request);
        }
        if let Some(schedule) = cancelled.filter(|_| request.has_rule(Rule::CancellationRecords))
            && !request.has_rule(Rule::OrdinaryRestores)
        {
            self.record_cancellation(&schedule, request.time_ms);
        }
        Ok(())
    }

    fn execute_prepared(
        &mut self,
        request: &Request,
        command: &ChangeCommand,
        prepared: Option<PreparedRequest>,
    ) -> EditResult {
        let committed =
            prepared.and_then(|prepared| self.commit_prepared(request, command, prepared));
        committed.map_or_else(|| self.execute_change(request, command), Ok)
    }

    pub(super) fn execute_change(
        &mut self,
        request: &Request,
        command: &ChangeCommand,
    ) -> EditResult {
        if !request.has_rule(Rule::CurrentCommands) {
            return replay::changes::execute_change(self, request, command);
        }
        let is_revocation = self.begin_change(request, command)?;
        let recovery = build_recovery_update(self, request, is_revocation);
        let mut applied = prepare_change(self, request, command, recovery)?;
        let revocation_count = self.enrolments.revocation_count;
        let mut operations = self.enrolments.replace_units(&self.snapshot, &applied);
        // The command lacks a headset that was enrolled after its sender read the routes.
        if let Some(user) =
            command.revoked_user.and_then(|id| applied.snapshot.users.get(&UserId(id)))
        {
            operations.extend(build_revocations(user, &user.headsets));
        }
        let rotation = &applied.snapshot.topology.rotation;
        if *rotation != self.snapshot.topology.rotation
            && rotation.as_ref().is_some_and(|step| step.phase() == RotationPhase::Finished)
        {
            self.enrolments.revoke_tokens(|_| true);
        }
        let revokes_tokens = self.enrolments.revocation_count != revocation_count;
        if revokes_tokens || !operations.is_empty() {
            let recovery = build_recovery_update(self, request, is_revocation || revokes_tokens);
            let mut change = applied.delta.decode_change().map_err(reject_as_invalid)?;
            change.operations.extend(operations);
            applied = self
                .snapshot
                .apply_requested_change(&change, Some(recovery))
                .map_err(reject_as_invalid)?;
        }
        if applied.affected.topology {
            let ids = applied.snapshot.topology.nodes.keys().copied();
            self.upgraded_nodes
                .extend(ids.filter(|id| !self.snapshot.topology.nodes.contains_key(id)));
        }
        let mut badges = self.badges.apply_change(&applied, command.badges.as_deref())?;
        if command.badges.is_some() {
            applied = badges.keep_unchanged_serials((&self.badges, &self.snapshot), applied)?;
        }
        self.admit_change(request, &applied)?;
        self.badges = badges;
        self.install_change(request, applied);
        Ok(())
    }

    /// Applies what `command` does besides its routing change. Returns whether that revoked anything.
    pub(super) fn begin_change(
        &mut self,
        request: &Request,
        command: &ChangeCommand,
    ) -> Result<bool, Rejection> {
        let mut is_revocation = matches!(request.command, Some(Command::RunScheduled(_)));
        if let Some(user) = command.revoked_user.and_then(|id| self.snapshot.users.get(&UserId(id)))
        {
            SiteLimit::from(request).check_site("user", &user.name, user.site)?;
            is_revocation =
                self.enrolments.revoke_tokens(|token| token.user == Some(user.id.0)) > 0;
            if is_revocation {
                let summary = format!("revoke the enrolment tokens for user {:?}", user.name);
                self.administration_log.append_record(request, summary);
            }
        }
        let is_undo =
            command.intent.as_ref().is_some_and(|intent| intent.starts_with(UNDO_INTENT_PREFIX));
        if is_undo && request.has_rule(Rule::StableIds) {
            is_revocation |= self.enrolments.revoke_tokens_of_absent_users(&self.snapshot);
        }
        if let Some(id) = &command.confirmed_schedule {
            self.schedules.clear_held_back(id);
        }
        if let Some(records) = &command.restore {
            is_revocation |= self.apply_restored_records(request, records);
        }
        Ok(is_revocation)
    }

    /// Checks the size limits for `applied`, and updates the enrolment records.
    pub(super) fn admit_change(&mut self, request: &Request, applied: &Applied) -> EditResult {
        if applied.affected.topology {
            self.evacuations.check_sites(&self.snapshot.topology, &applied.snapshot.topology)?;
        }
        self.usage
            .admit_change(&self.snapshot, applied)
            .map_err(|error| RejectionKind::Invalid.with_message(error))?;
        self.enrolments.remove_tokens_of_moved_users(&self.principals, &self.snapshot, applied);
        if let Some(mut origin) = request.build_origin() {
            if let Some(Command::RedeemEnrolmentToken(redemption)) = &request.command
                && let Some(token_origin) = &self.enrolments.tokens[&redemption.hash].origin
            {
                origin.actor = token_origin.actor.clone();
            }
            self.enrolments.record_headsets(&origin, &self.snapshot, applied)?;
        }
        Ok(())
    }

    fn redeem_token(&mut self, request: &Request, redemption: &Redemption) -> EditResult {
        let Self { snapshot, principals, enrolments, .. } = self;
        let token =
            enrolments.check_redemption(&redemption.hash, request.time_ms, principals, snapshot)?;
        enrolments.mark_redeemed(&redemption.hash);
        if let Some(node) = token.node {
            self.unenrolled_nodes.remove(&NodeId(node));
        }
        if let Some(rack) = token.rack {
            let change = rack.build_enrolment(redemption, enrolments, snapshot)?;
            return self.execute_change(request, &ChangeCommand::new(&change));
        }
        let Some(id) = token.user else {
            self.publish_revocation(request);
            return Ok(());
        };
        let (owner, headset) = (&snapshot.users[&UserId(id)], redemption.headset);
        let mut change = Change::from_iter([AddHeadset { user: owner.name.to_string(), headset }]);
        if token.is_for_page && owner.profile.is_standard() {
            let (user, profile) = (owner.name.to_string(), Profile::Page.into());
            change.operations.push(SetHeadsetProfile { user, headset, profile }.into());
        }
        self.execute_change(request, &ChangeCommand::new(&change))
    }

    fn run_schedule(
        &mut self,
        request: &Request,
        run: &ScheduledRun,
        prepared: Option<PreparedRequest>,
    ) -> EditResult {
        let ScheduledRun {
            id,
            change,
            held_back,
            error,
            report,
            superseded_reports,
            replacement_reports,
        } = run.clone();
        let schedule =
            self.schedules.find_pending(&id).filter(|schedule| !schedule.has_lost_rights);
        let schedule =
            schedule.cloned().ok_or_else(|| reject_as_missing("pending scheduled change", &id))?;
        let mut ids = superseded_reports.keys().chain(replacement_reports.keys());
        ids.try_for_each(|id| self.schedules.check_held_back(id))?;
        let mut result = ScheduleResult {
            time_ms: request.time_ms,
            held_back,
            error,
            report,
            ..Default::default()
        };
        // The change's delta lists the schedules that remain pending.
        self.schedules.records.remove(&id);
        if let Some(change) = change {
            let (actor, sites) = (schedule.actor.clone(), schedule.sites.clone());
            let request = Request { actor, sites, ..request.clone() };
            match self.execute_prepared(&request, &change, prepared) {
                Ok(()) => result.version = Some(self.snapshot.revision.version.0),
                Err(rejection) if rejection.kind() == RejectionKind::Conflict => {
                    return Err(rejection);
                }
                Err(rejection) => {
                    (result.error, result.held_back) = (Some(rejection.message), None)
                }
            }
        }
        if result.error.is_none() {
            for (id, report) in replacement_reports {
                self.schedules.replace_report(&id, report.into());
            }
            self.schedules.extend_reports(&superseded_reports);
        }
        if result.version.is_none() {
            self.publish_revocation(request);
        }
        self.schedules.records.insert(id.clone(), schedule);
        self.schedules.finish_schedule(request, &id, result);
        Ok(())
    }

    /// Adds a version after `request` has removed or changed a credential. Its only operations end
    /// the browser routes that depended on it.
    fn publish_revocation(&mut self, request: &Request) {
        if request.has_rule(Rule::DurableRevocations) {
            let recovery = build_recovery_update(self, request, true);
            let change = Change { operations: self.derive_voice_endings(request.time_ms) };
            let applied = self.snapshot.apply_requested_change(&change, Some(recovery.clone()));
            let applied = applied.unwrap_or_else(|_| self.snapshot.apply_empty_change(recovery));
            self.install_change(request, applied);
        }
    }

    pub(super) fn install_change(&mut self, request: &Request, applied: Applied) {
        let inverse = InverseParts::new(request, &self.snapshot, &applied);
        self.install_with_inverse(request, applied, inverse.and_then(InverseParts::into_bytes));
    }

    pub(super) fn install_with_inverse(
        &mut self,
        request: &Request,
        applied: Applied,
        inverse: Option<Bytes>,
    ) {
        let before = &self.snapshot;
        if applied.affected.topology {
            let nodes = before.topology.nodes.keys().copied();
            self.removed_nodes
                .extend(nodes.filter(|id| !applied.snapshot.topology.nodes.contains_key(id)));
        }
        let undone_version = match &request.command {
            Some(Command::Change(ChangeCommand { intent: Some(intent), .. }))
                if request.has_rule(Rule::AuditMarks) =>
            {
                intent.strip_prefix(UNDO_INTENT_PREFIX).and_then(|version| version.parse().ok())
            }
            _ => None,
        };
        let roster_scope = match &request.command {
            Some(
                Command::Change(command)
                | Command::RunScheduled(ScheduledRun { change: Some(command), .. }),
            ) if request.has_rule(Rule::AuditMarks) => command.roster_scope,
            _ => None,
        };
        let restore = request.get_change_command().and_then(|command| command.restore.as_ref());
        self.snapshot = applied.snapshot;
        self.audit.push_record(AuditRecord {
            delta: applied.delta,
            hash: Bytes::copy_from_slice(&self.snapshot.hash.0),
            key: request.key.clone(),
            actor: request.actor.clone(),
            time_ms: request.time_ms,
            inverse: inverse.filter(|_| restore.is_none_or(|records| records.allows_undo())),
            undone_version,
            roster_scope,
            restored_backup: restore.map(|records| records.backup_revision),
            ..AuditRecord::default()
        });
    }

    /// Installs a snapshot that no audit record leads to.
    pub(super) fn replace_snapshot(&mut self, snapshot: Snapshot) {
        self.audit.bases.insert(snapshot.revision, snapshot.clone().omit_copy().into());
        self.snapshot = snapshot;
    }
}
