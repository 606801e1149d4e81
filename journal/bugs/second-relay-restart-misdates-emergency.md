# A second restart of the relays left an emergency's time late

**Found by** an independent test of the fix of [relay-downtime-misdates-emergency](relay-downtime-misdates-emergency.md).

**Symptom.** An emergency was raised with no control node, and its sender and the relays were off for 20 s. The relays restarted again
within 20 s of their return. 40 s later, `raised_at` was still 21 s late.

**Cause.** The log took the uncorrected age at once, and the relay stored the alert as logged. Its pending correction was only in
memory, and a start schedules none for a logged alert.

**Fix.** A relay stores the ids of the alerts whose correction is pending. The log's own late age no longer cancels it.

**Cost and limits.** One optional field in the relay's stored alerts. Each restart postpones the correction by 20 s.

**Tests.** `a_second_restart_keeps_the_pending_correction_of_a_logged_alert` in `crates/relay/tests/relay/alerts.rs`.
