//! The rules of log entries that earlier releases wrote. An entry replays under the rules of its
//! `Request::rules_version`, because the routes that it produced are signed, and other nodes may
//! start from a later checkpoint. Only this module compares rules versions.
//!
//! | `rules_version` | Written by |
//! | --- | --- |
//! | 0 | Stored format 1 |
//! | 1 | 0.1.0 |
//! | 2 | 0.2.0, and 0.2.1 in a recovery or beside a node of 0.2.0 |
//! | 3 | 0.2.1, and 0.3.0 beside a node of 0.2.1 |
//! | 4 | 0.3.0 and later |
//!
//! An old entry differs in three ways: [`remove_ignored_fields`] removes what its rules did not
//! read, [`changes`] and [`restore`] replace the two large commands, and [`Rule`] names the
//! differences inside shared code. To change what a committed request does, add a version. A node
//! may write it only once every node implements it; see `node::upgrade`.

pub(super) mod changes;
pub(super) mod credential_list;
pub(super) mod restore;

use std::borrow::Cow;

pub(crate) use quayvox_protocol::distribution::RULES_VERSION;

use crate::*;

/// For the changes that a node adopts from a relay. Their log entry states no rules version.
pub(super) const ADOPTION_RULES_VERSION: u32 = 2;

/// A behaviour that every new entry has, and that entries before some rules version lack.
#[derive(Clone, Copy)]
pub(crate) enum Rule {
    /// A revocation takes a routing version, and no restore undoes it.
    DurableRevocations,
    /// What an actor issues has an origin, and ends with the actor's rights.
    Origins,
    AccountVersions,
    /// Relays hold a digest of each ended session, instead of a list of them.
    SessionDigests,
    /// A schedule's author may always edit it, and nobody can cancel it once it has applied.
    ScheduleOwnership,
    /// `changes` and `restore` do not apply, and no field is ignored.
    CurrentCommands,
    /// The administration log names the sites that a principal gains.
    LoggedSites,
    /// The state records each cancelled schedule, so that no restore revives it.
    CancellationRecords,
    /// The automatic sizing of sites, which any change can cause, is no edit of the topology.
    ExemptSizing,
    /// The inverse of an extended patch keeps its earlier links.
    PatchInverses,
    /// A site limit covers operations with no effect, but no namesake and no `Speaker` copy.
    ExactSiteLimits,
    /// An audit record names the version that it undid, and its roster's scope.
    AuditMarks,
    /// A change of role keeps no site limit or recording right by default.
    ExplicitRoleChanges,
    /// The credential list holds the rights of edited principals.
    ListedRights,
    /// Schedules of equal due time keep their order, and a plain run displaces no unresolved one.
    ScheduleOrder,
    /// The inverse of a merge of patches keeps the links of each.
    PatchSplits,
    /// A restore is a change, which leaves schedules alone. This ends `CancellationRecords`.
    OrdinaryRestores,
    /// Relays hold an encrypted copy of the tables, in place of [`credential_list`].
    RelayCopy,
    /// The inverse of a removal gives the user or channel its former id.
    StableIds,
    /// No person or device gets a name that marks a guest.
    GuestNames,
}

impl Rule {
    pub(super) fn get_first_version(self) -> u32 {
        use Rule::*;
        match self {
            DurableRevocations => 1,
            GuestNames | OrdinaryRestores | PatchSplits | RelayCopy | StableIds => 4,
            Origins | AccountVersions | SessionDigests | ScheduleOwnership => 2,
            CurrentCommands | LoggedSites | CancellationRecords | ExemptSizing | PatchInverses
            | ExactSiteLimits | AuditMarks | ExplicitRoleChanges | ListedRights | ScheduleOrder => {
                3
            }
        }
    }
}

impl Request {
    pub(crate) fn has_rule(&self, rule: Rule) -> bool {
        self.rules_version >= rule.get_first_version()
    }
}

impl State {
    /// Returns whether this state has applied an entry with `rule`, or was created with it.
    pub(super) fn has_rule(&self, rule: Rule) -> bool {
        self.rules_version >= rule.get_first_version()
    }

    pub(super) fn record_rules_version(&mut self, request: &Request) {
        if request.has_rule(Rule::CancellationRecords) {
            if !self.has_rule(Rule::CancellationRecords) {
                self.mark_cancellations_incomplete();
            }
            self.rules_version = self.rules_version.max(request.rules_version);
        }
    }
}

/// Returns `request` as a node of 0.2.0 decoded it, if it has that node's rules.
pub(super) fn remove_ignored_fields(request: &Request) -> Cow<'_, Request> {
    if request.has_rule(Rule::CurrentCommands) {
        return Cow::Borrowed(request);
    }
    let mut request = request.clone();
    request.superseded_reports.clear();
    match &mut request.command {
        Some(Command::Headset(command)) => command.prepared_version = None,
        Some(Command::RevokeSessions(revocation)) => revocation.has_account_digest = false,
        Some(Command::RecordAlerts(AlertRecords { records })) => {
            for record in records {
                (record.is_correction, record.channels) = (false, None);
            }
        }
        Some(Command::RunScheduled(run)) => remove_ignored_run_fields(run),
        _ => {}
    }
    Cow::Owned(request)
}

pub(super) fn remove_ignored_run_fields(run: &mut ScheduledRun) {
    (run.superseded_reports, run.replacement_reports) = Default::default();
    if let Some(change) = &mut run.change {
        (change.is_unconfirmed, change.idle_channels, change.roster_scope) = Default::default();
    }
}
