# A dispatcher could erase the administration log

**Found by** an independent check of known bugs. 25,100 schedules and cancellations removed the record of her own export.

**Cause.** The log kept 50,000 records, with no archive. The same flood dropped the times of restores, by which recordings are
found.

**Fix.** Each control node archives all but the newest 25,000 records. It refuses schedules, recording access and users' enrolment
tokens once 37,500 are not archived. The state counts the dropped records and keeps those of restores, and a search ends with a
`gap:` row.

**Rejected.** Dropping the busiest actor's records first: those are the ones that she wants gone.

**Cost.** Archived records need `zgrep`. Records that 0.2.0 dropped are not counted.

**Test.** `testing/processes/cases/audit/administration-log-drops-records.py`, `each_record_is_archived_once_or_requests_wait`,
and `time_of_a_restore_outlasts_its_administration_record`.
