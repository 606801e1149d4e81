//! Connects the roster crate's [`SyncPlanner`] to the cluster, for an HR export and for SCIM.
//!
//! [`SyncPlanner`]: quayvox_roster::SyncPlanner

use std::collections::{BTreeMap, BTreeSet, HashSet};

use data_encoding::HEXLOWER;
use quayvox_control::{ChangeCommand, Command, ScheduledChange};
use quayvox_protocol::access::VOICE_RETENTION;
use quayvox_roster::{SyncContext, SyncPlan};
use quayvox_routing::operation::RemoveUser;
use quayvox_routing::{Operation, SiteId, User, UserId};

use crate::analysis::safety::{SafetyRisks, may_be_online};
use crate::http::{Caller, HttpError, HttpResult};
use crate::scheduled_work::{ScheduledWork, list_outstanding_operations};
use crate::scheduler::earlier_runs::Assignments;
use crate::state::NodeState;

pub struct ClusterContext<'a> {
    caller: &'a Caller,
    state: &'a NodeState,
    unreachable_sites: BTreeSet<SiteId>,
}

impl<'a> ClusterContext<'a> {
    pub fn new(caller: &'a Caller, state: &'a NodeState) -> Self {
        let unreachable_sites = state.evidence.collect_unreachable_sites(&state.snapshot.topology);
        Self { caller, state, unreachable_sites }
    }

    /// Returns `None` if `plan` changes nothing. The command is a conflict if a concurrent change
    /// has put a leaver into a safety-critical channel.
    pub fn build_change_command(&self, plan: &SyncPlan) -> HttpResult<Option<ChangeCommand>> {
        let Some(applied) = &plan.applied else { return Ok(None) };
        let (mut command, badges) = std::thread::scope(|scope| {
            let badges = scope.spawn(|| hash_badges(self.caller, self.state, &plan.badges));
            let mut command = ChangeCommand::new(&plan.change);
            SafetyRisks::from_snapshot(self.state, &applied.snapshot).guard_command(&mut command);
            (command, badges.join().expect("hashing does not panic"))
        });
        command.badges = badges?;
        Ok(Some(command))
    }

    /// Returns `Request::superseded_reports`: someone who is employed again is no longer a held-back
    /// leaver.
    pub fn build_superseded_reports(&self, plan: &SyncPlan) -> BTreeMap<String, Vec<u8>> {
        let source = format!("a sync of {:?}", self.caller.actor);
        let limit = self.caller.get_site_limit();
        Assignments::Employees(&plan.employed_users).build_superseded_reports(
            self.state,
            limit,
            &source,
            |_| true,
        )
    }
}

impl SyncContext for ClusterContext<'_> {
    fn authorize_operation(&self, operation: &Operation) -> Result<(), String> {
        let limit = self.caller.get_site_limit();
        limit.check_operation(&self.state.snapshot, operation).map_err(|error| error.message)
    }

    fn find_badge_owner(&self, badge: &str) -> Result<Option<UserId>, String> {
        let owner = self.state.badges.find_badge_owner(badge, &self.state.snapshot);
        owner.map(|owner| owner.map(|user| user.id)).map_err(|error| error.message)
    }

    fn has_badge(&self, user: &User) -> bool {
        self.state.badges.has_badge(user)
    }

    fn may_be_online(&self, user: &User) -> bool {
        may_be_online(self.state, &self.unreachable_sites, user)
    }

    fn collect_held_back_users(&self, removals: &[Operation]) -> HashSet<UserId> {
        let names = SafetyRisks::from_operations(self.state, removals).collect_user_names();
        let users = names.into_iter().filter_map(|name| self.state.snapshot.find_user(name));
        users.map(|user| user.id).chain(collect_emergency_senders(self.state)).collect()
    }
}

/// Returns the users whose emergency still carries voice, which their removal would end.
pub fn collect_emergency_senders(state: &NodeState) -> HashSet<UserId> {
    let since_ms = state.clock.get_time().as_millisecond() - VOICE_RETENTION.as_millis() as i64;
    let records = state.unlogged_alerts.collect_records(&state.alerts, since_ms);
    let senders = records
        .into_iter()
        .filter_map(|record| state.snapshot.users.get(&UserId(record.alert.id.user)));
    senders.map(|sender| sender.holder.unwrap_or(sender.id)).collect()
}

/// Returns `ChangeCommand::badges`.
pub fn hash_badges(
    caller: &Caller,
    state: &NodeState,
    badges: &[impl AsRef<str>],
) -> HttpResult<Option<Box<quayvox_control::BadgeHashes>>> {
    if badges.is_empty() {
        return Ok(None);
    }
    let key = caller.server.authorities.get_local().secret.derive_bytes::<32>("badges", &[]);
    let hashes = state.badges.hash_assignments(&key, badges.iter().map(AsRef::as_ref));
    Ok(Some(hashes.map_err(HttpError::invalid)?.into()))
}

/// Schedules the removal of `leavers` for now. Its run holds them back, so the console asks a
/// dispatcher to confirm it. `key` is that of the request that found them.
pub async fn hold_back_leavers(caller: &Caller, key: &str, leavers: &[UserId]) -> HttpResult<()> {
    let digest =
        ring::digest::digest(&ring::digest::SHA256, format!("{} {key}", caller.actor).as_bytes());
    let (state, id) = (caller.get_state(), HEXLOWER.encode(&digest.as_ref()[..5]));
    let key = format!("held-back leavers {id}");
    if leavers.is_empty() || state.has_key(&caller.actor, &key) {
        return Ok(());
    }
    let schedules = state.schedules.records.values();
    let outstanding = schedules.flat_map(|schedule| list_outstanding_operations(schedule, &state));
    let listed_users =
        HashSet::<_>::from_iter(outstanding.filter_map(|operation| match operation {
            Operation::RemoveUser(removal) => Some(state.snapshot.find_user(&removal.user)?.id),
            _ => None,
        }));
    let users = leavers.iter().filter(|id| !listed_users.contains(id));
    let users = users.filter_map(|id| state.snapshot.users.get(id));
    let removals =
        Vec::from_iter(users.map(|user| RemoveUser { user: user.build_reference() }.into()));
    if removals.is_empty() {
        return Ok(());
    }
    let time_ms = caller.server.control.get_time().as_millisecond();
    let schedule = ScheduledChange {
        id,
        description: "remove leavers".into(),
        ..ScheduledWork::Operations(removals).into_schedule(&state, time_ms)
    };
    match caller.submit_command(&key, Command::Schedule(schedule)).await {
        // The sync itself has applied, so its sender must repeat it with the same key.
        Err(error) if !error.0.committed => {
            Err(HttpError::new(quayvox_api::types::ErrorCode::Unknown, error.0.message))
        }
        Err(error) => {
            tracing::warn!(error = error.0.message, "held-back leavers remain until the next sync");
            Ok(())
        }
        Ok(_) => Ok(()),
    }
}
