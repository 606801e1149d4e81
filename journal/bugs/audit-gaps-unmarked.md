# The audit log did not mark its gaps

**Found by** a review. Versions that came back in a relay's snapshot, or that a restore of over 60 MiB omitted, were simply absent
from searches and exports.

**Cause.** Nothing compared the revisions of consecutive records.

**Fix.** `GET /v1/changes` has `gaps`, which `ctl audit` prints and the CSV export lists. They are derived from the records, so
they also cover archived and damaged segments, and data of 0.2.0. A trimmed restore adds an administration record.

**Still open.** A snapshot does not determine the changes that led to it, so their records cannot return.

**Test.** `versions_that_are_recovered_from_a_snapshot_are_a_gap_and_a_new_lineage_is_none`, and
`trimmed_backup_marks_its_missing_audit_records`.
