//! Scheduled changes. The state records the run, so a schedule applies exactly once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;

use super::principals::covers_sites;
use super::validation::{check_limit, reject_as_missing};
use crate::*;

const MAX_PENDING_COUNT: usize = 1000;
const MAX_TOTAL_SIZE: usize = 128 << 20;
const MAX_FINISHED_COUNT: usize = 200;
/// Of the schedules that failed, and of those that hold operations back.
const MAX_UNRESOLVED_COUNT: usize = MAX_PENDING_COUNT;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Schedules {
    /// By id.
    pub records: OrdMap<String, Arc<ScheduledChange>>,
}

impl ScheduledChange {
    /// Schedules run in the order of their times, and then of their creation.
    pub fn get_sort_key(&self) -> (i64, u64) {
        (self.due_at_ms, self.sequence_number)
    }

    /// A suspended change does not run until someone with the rights keeps it.
    pub fn is_suspended(&self, principals: &Principals) -> bool {
        let role = if self.needs_admin { AccessRole::Admin } else { AccessRole::Dispatcher };
        self.result.is_none()
            && (self.has_lost_rights || !principals.has_rights(&self.actor, role, &self.sites))
    }
}

pub(super) fn summarize_cancellation(schedule: &ScheduledChange) -> String {
    format!("cancel scheduled change {:?}", schedule.description)
}

/// Each method that takes a request returns a summary for the administration log.
impl Schedules {
    /// Includes suspended changes.
    pub fn iter_due(&self, time_ms: i64) -> impl Iterator<Item = &Arc<ScheduledChange>> {
        let pending = self.records.values().filter(|schedule| schedule.result.is_none());
        pending.filter(move |schedule| schedule.due_at_ms <= time_ms)
    }

    pub(super) fn add_schedule(
        &mut self,
        request: &Request,
        schedule: &ScheduledChange,
    ) -> Result<String, Rejection> {
        if self.records.contains_key(&schedule.id) {
            let message = format!("scheduled change {:?} already exists", schedule.id);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        check_limit(
            "pending scheduled changes",
            self.iter_due(i64::MAX).count(),
            MAX_PENDING_COUNT,
        )?;
        let schedules = self.records.values().map(Arc::as_ref).chain([schedule]);
        let size = schedules.map(|schedule| schedule.payload.len() + schedule.name_ids.len()).sum();
        check_limit("bytes of scheduled changes", size, MAX_TOTAL_SIZE)?;
        let (actor, sites) = (request.actor.clone(), request.sites.clone());
        let mut record = ScheduledChange { actor, sites, result: None, ..schedule.clone() };
        if request.has_rule(Rule::ScheduleOrder) {
            let last_number = self.records.values().map(|other| other.sequence_number).max();
            record.sequence_number = last_number.unwrap_or_default() + 1;
        }
        self.records.insert(schedule.id.clone(), Arc::new(record));
        Ok(format!("schedule {:?}", schedule.description))
    }

    pub(super) fn find_pending(&self, id: &str) -> Option<&Arc<ScheduledChange>> {
        self.records.get(id).filter(|schedule| schedule.result.is_none())
    }

    /// Returns the change `id`, if the actor of `request` is its author or may change its sites.
    fn authorize_edit(
        &self,
        request: &Request,
        id: &str,
    ) -> Result<Arc<ScheduledChange>, Rejection> {
        let schedule =
            self.records.get(id).ok_or_else(|| reject_as_missing("scheduled change", id))?;
        let is_author =
            request.has_rule(Rule::ScheduleOwnership) && request.actor == schedule.actor;
        if !is_author && !covers_sites(&request.sites, &schedule.sites) {
            return Err(RejectionKind::Forbidden.with_message(format!(
                "scheduled change {:?} covers sites that {:?} may not change",
                schedule.description, request.actor
            )));
        }
        Ok(schedule.clone())
    }

    pub(super) fn cancel_schedule(
        &mut self,
        request: &Request,
        id: &str,
    ) -> Result<String, Rejection> {
        let schedule = self.authorize_edit(request, id)?;
        match &schedule.result {
            Some(result) if result.error.is_none() && request.has_rule(Rule::ScheduleOwnership) => {
                let remedy =
                    result.version.map(|version| format!("; to revert it, undo version {version}"));
                Err(RejectionKind::Conflict.with_message(format!(
                    "scheduled change {:?} has already applied, so it can only be dismissed{}",
                    schedule.description,
                    remedy.unwrap_or_default()
                )))
            }
            Some(_) => self.dismiss_schedule(request, id),
            None => {
                self.records.remove(id);
                Ok(summarize_cancellation(&schedule))
            }
        }
    }

    pub(super) fn dismiss_schedule(
        &mut self,
        request: &Request,
        id: &str,
    ) -> Result<String, Rejection> {
        let ScheduledChange { result, description, .. } = &*self.authorize_edit(request, id)?;
        if result.is_none() {
            let message =
                format!("scheduled change {description:?} has not run; cancel it instead");
            return Err(RejectionKind::Conflict.with_message(message));
        }
        self.records.remove(id);
        Ok(format!("dismiss scheduled change {description:?}"))
    }

    pub(super) fn keep_schedule(
        &mut self,
        request: &Request,
        id: &str,
        principals: &Principals,
    ) -> Result<String, Rejection> {
        let mut schedule = Arc::unwrap_or_clone(self.authorize_edit(request, id)?);
        self.find_pending(id).ok_or_else(|| reject_as_missing("pending scheduled change", id))?;
        let author = std::mem::replace(&mut schedule.actor, request.actor.clone());
        // Keeping never widens what the change may do.
        if !covers_sites(&request.sites, &schedule.sites) {
            schedule.sites = request.sites.clone();
        }
        schedule.has_lost_rights = false;
        if schedule.is_suspended(principals) {
            let message = "only an admin may keep a scheduled change to sites or nodes";
            return Err(RejectionKind::Forbidden.with_message(message));
        }
        let summary = format!("keep scheduled change {:?} of {author:?}", schedule.description);
        self.records.insert(id.into(), Arc::new(schedule));
        Ok(summary)
    }

    pub(super) fn suspend_schedule(&mut self, id: &str) -> Result<String, Rejection> {
        self.find_pending(id).ok_or_else(|| reject_as_missing("pending scheduled change", id))?;
        let schedule = Arc::make_mut(&mut self.records[id]);
        schedule.has_lost_rights = true;
        Ok(format!("suspend scheduled change {:?}", schedule.description))
    }

    pub(super) fn suspend_unauthorized(&mut self, principals: &Principals) {
        for (id, schedule) in self.records.clone() {
            if schedule.is_suspended(principals) {
                Arc::make_mut(&mut self.records[&id]).has_lost_rights = true;
            }
        }
    }

    /// `id` must exist.
    pub(super) fn finish_schedule(&mut self, request: &Request, id: &str, result: ScheduleResult) {
        let schedule = Arc::make_mut(self.records.get_mut(id).expect("the schedule exists"));
        (schedule.payload, schedule.name_ids) = (Bytes::new(), Bytes::new());
        schedule.result = Some(result);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for schedule in self.records.values() {
            let Some(result) = &schedule.result else { continue };
            let kind = [result.error.is_some(), result.held_back.is_some()]
                .map(|is_unresolved| is_unresolved && request.has_rule(Rule::ScheduleOrder));
            groups.entry(kind).or_default().push((result.time_ms, schedule.id.clone()));
        }
        for (kind, finished) in groups {
            let is_unresolved = kind.contains(&true);
            let max_count = if is_unresolved { MAX_UNRESOLVED_COUNT } else { MAX_FINISHED_COUNT };
            let max_excess_count =
                if request.has_rule(Rule::ScheduleOrder) { usize::MAX } else { 1 };
            let excess_count = finished.len().saturating_sub(max_count).min(max_excess_count);
            for (_, oldest) in BTreeSet::from_iter(finished).into_iter().take(excess_count) {
                self.records.remove(&oldest);
            }
        }
    }

    /// Fails if `id` was confirmed or dismissed.
    pub(super) fn check_held_back(&self, id: &str) -> Result<(), Rejection> {
        let result = self.records.get(id).and_then(|schedule| schedule.result.as_ref());
        if result.is_none_or(|result| result.held_back.is_none()) {
            let message = format!("scheduled change {id} no longer holds back operations");
            return Err(RejectionKind::Conflict.with_message(message));
        }
        Ok(())
    }

    fn find_result_mut(&mut self, id: &str) -> Option<&mut ScheduleResult> {
        Arc::make_mut(self.records.get_mut(id)?).result.as_mut()
    }

    pub(super) fn replace_report(&mut self, id: &str, report: Bytes) {
        if let Some(result) = self.find_result_mut(id) {
            result.report = report;
        }
    }

    /// Ignores a schedule that was confirmed or dismissed after `additions` were derived.
    pub(super) fn extend_reports(&mut self, additions: &BTreeMap<String, Vec<u8>>) {
        for (id, addition) in additions {
            if let Some(result) = self.find_result_mut(id)
                && result.held_back.is_some()
            {
                result.report_additions.push(addition.clone().into());
            }
        }
    }

    pub(super) fn clear_held_back(&mut self, id: &str) {
        if let Some(result) = self.find_result_mut(id) {
            result.held_back = None;
        }
    }
}
