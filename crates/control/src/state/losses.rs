//! What a rollback has lost for good, and its record in the administration log.

use super::replay::credential_list::count_missing_credentials;
use crate::{AdministrationRecord, RECOVERY_ACTOR, State};

const SUMMARY_PREFIX: &str = "lost with the control disks: ";
/// A loss is reported until the next administration record has this age.
const REPORT_PERIOD_MS: i64 = 24 * 3_600_000;
const MAX_NAME_COUNT: usize = 100;

/// Returns the summary of the administration record that reports `loss`.
pub(crate) fn summarize_loss(loss: &str) -> String {
    format!("{SUMMARY_PREFIX}{loss}")
}

impl AdministrationRecord {
    pub(super) fn get_loss(&self) -> Option<&str> {
        self.summary.strip_prefix(SUMMARY_PREFIX).filter(|_| self.actor == RECOVERY_ACTOR)
    }
}

impl State {
    pub(crate) fn end_fork(&mut self, min_lineage: u32) {
        self.continue_in_lineage(min_lineage, true, "a relay reported a second history");
    }

    /// Describes what the routes that this state adopted after `base` refer to, and do not hold.
    pub(crate) fn describe_losses(&self, base: &Self) -> Option<String> {
        let (routes, base) = (&self.snapshot, &base.snapshot);
        let mut losses = Vec::new();
        let credential_count = count_missing_credentials(self);
        if routes.recovery.credential_list != base.recovery.credential_list && credential_count > 0
        {
            losses.push(format!(
                "accounts, passwords, tokens or scheduled changes (at least {credential_count})"
            ));
        }
        let users = routes.users.values().filter(|user| {
            let base_serial = base.users.get(&user.id).map_or(0, |user| user.badge_serial);
            user.badge_serial != base_serial && !self.badges.has_badge(user)
        });
        let mut names = Vec::from_iter(users.map(|user| &*user.name));
        if let user_count @ 1.. = names.len()
            && !self.has_complete_copy()
        {
            names.truncate(MAX_NAME_COUNT);
            losses
                .push(format!("the changed badges of {} ({user_count} in all)", names.join(", ")));
        }
        let oldest_key = routes.recovery.iter_requests(routes.revision).last();
        if let Some((revision, _)) = oldest_key
            && revision.version.0 > base.revision.version.0 + 1
        {
            losses.push(format!(
                "the keys of the changes between versions {} and {}, whose retries apply again",
                base.revision.version, revision.version
            ));
        }
        (!losses.is_empty()).then(|| losses.join("; "))
    }

    /// Yields the losses that an operator may not have seen by `time_ms`, newest first.
    pub fn iter_recent_losses(&self, time_ms: i64) -> impl Iterator<Item = &str> {
        let records = self.administration_log.iter().rev().take_while(move |record| {
            record.is_time_unknown || time_ms - record.time_ms < REPORT_PERIOD_MS
        });
        records.filter_map(|record| record.get_loss())
    }
}
