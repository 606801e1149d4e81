# A backfill skipped damaged blocks with no report

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A copy from a partner with a damaged file ended with a clean status, so the operator had no reason to keep the old disk.
- **Cause:** The read of a page discarded the damage that its scan had found.
- **Fix:** The partner reports `disk_damaged`, as after a query.
- **Other attempts:** Rejected unbuilt: retrying a read error, with which one bad sector would block the copy of all older recordings.
- **Cost and limits:** None.
- **Test:** `recorders/backfill-hides-partner-damage` in `testing/processes`.
