//! Scheduled changes. The state records the run, so a schedule applies exactly once.

use std::sync::Arc;

use bytes::Bytes;

use super::apply::{check_limit, reject_as_missing};
use crate::*;

const MAX_PENDING_COUNT: usize = 1000;
const MAX_PAYLOAD_SIZE: usize = 128 << 20;
const MAX_FINISHED_COUNT: usize = 200;

impl State {
    pub(super) fn add_schedule(
        &mut self,
        request: &Request,
        schedule: &ScheduledChange,
    ) -> Result<(), Rejection> {
        if self.schedules.contains_key(&schedule.id) {
            let message = format!("scheduled change {:?} already exists", schedule.id);
            return Err(RejectionKind::Conflict.with_message(message));
        }
        let pending_count = self.iter_due_schedules(i64::MAX).count();
        check_limit("pending scheduled changes", pending_count, MAX_PENDING_COUNT)?;
        let size: usize = self.schedules.values().map(|schedule| schedule.payload.len()).sum();
        check_limit("bytes of scheduled changes", size + schedule.payload.len(), MAX_PAYLOAD_SIZE)?;
        self.log_administration(request, format!("schedule {:?}", schedule.description));
        let (actor, sites) = (request.actor.clone(), request.sites.clone());
        let schedule = ScheduledChange { actor, sites, result: None, ..schedule.clone() };
        self.schedules.insert(schedule.id.clone(), Arc::new(schedule));
        Ok(())
    }

    fn get_schedule(&self, id: &str) -> Result<Arc<ScheduledChange>, Rejection> {
        self.schedules.get(id).cloned().ok_or_else(|| reject_as_missing("scheduled change", id))
    }

    pub(super) fn cancel_schedule(&mut self, request: &Request, id: &str) -> Result<(), Rejection> {
        let schedule = self.get_schedule(id)?;
        let is_within_sites = !schedule.sites.is_empty()
            && schedule.sites.iter().all(|site| request.sites.contains(site));
        if !request.sites.is_empty() && !is_within_sites {
            let message = format!(
                "scheduled change {id:?} covers sites that {:?} may not change",
                request.actor
            );
            return Err(RejectionKind::Forbidden.with_message(message));
        }
        self.schedules.remove(id);
        let verb = if schedule.result.is_none() { "cancel" } else { "dismiss" };
        self.log_administration(
            request,
            format!("{verb} scheduled change {:?}", schedule.description),
        );
        if schedule.result.is_none() {
            self.publish_revocation(request);
        }
        Ok(())
    }

    pub(super) fn run_schedule(
        &mut self,
        request: &Request,
        run: &ScheduledRun,
    ) -> Result<(), Rejection> {
        let schedule = Arc::unwrap_or_clone(self.get_schedule(&run.id)?);
        if schedule.result.is_some() {
            return Err(reject_as_missing("pending scheduled change", &run.id));
        }
        let mut result = ScheduleResult {
            time_ms: request.time_ms,
            version: None,
            held_back: run.held_back.clone(),
            error: run.error.clone(),
        };
        // The change's delta lists the schedules that remain pending.
        self.schedules.remove(&run.id);
        if let Some(change) = &run.change {
            let (actor, sites) = (schedule.actor.clone(), schedule.sites.clone());
            match self.execute_change(&Request { actor, sites, ..request.clone() }, change) {
                Ok(()) => result.version = Some(self.snapshot.revision.version.0),
                Err(rejection) if rejection.kind() == RejectionKind::Conflict => {
                    self.schedules.insert(run.id.clone(), Arc::new(schedule));
                    return Err(rejection);
                }
                Err(rejection) => {
                    (result.error, result.held_back) = (Some(rejection.message), None)
                }
            }
        }
        if result.version.is_none() {
            self.publish_revocation(request);
        }
        let finished = ScheduledChange { payload: Bytes::new(), result: Some(result), ..schedule };
        self.schedules.insert(run.id.clone(), Arc::new(finished));
        self.trim_finished_schedules();
        Ok(())
    }

    fn trim_finished_schedules(&mut self) {
        let finished: Vec<_> = self
            .schedules
            .values()
            .filter_map(|schedule| Some((schedule.result.as_ref()?.time_ms, &schedule.id)))
            .collect();
        if finished.len() > MAX_FINISHED_COUNT
            && let Some(oldest) = finished.into_iter().min().map(|(_, id)| id.clone())
        {
            self.schedules.remove(&oldest);
        }
    }
}
