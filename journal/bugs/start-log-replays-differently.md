# A stored run replayed to another report

**Found by** an independent test of [an earlier fix](superseded-held-back-move-wins.md), which caused it.

**Symptom.** After an upgrade from a build between 0.2.0 and that fix, `schedule list` repeated skipped lines.

**Cause.** The fix changed a field of the log entry from a whole report to an addition, under the same tag.

**Fix.** Additions have a new tag, and the old one replaces the report as before.

**Cost and limits.** One field that only stored logs have. Builds between releases share rules version 3, so later corrections to a
restore also apply when their entries replay. Entries of 0.2.0 replay unchanged.

**Test.** `stored_run_with_a_whole_report_replaces_the_earlier_report`.
