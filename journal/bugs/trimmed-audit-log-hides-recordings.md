# Recordings older than the audit log were unreadable, or another channel's

**Found by** an independent test of the operator's tools.

**Symptom.** After 64 MiB of later changes, about 264,000 moves, a removed channel could not be exported, a reused name exported another channel's speech, patched speech was silent, and `explain --at` failed. A busy port gets there within the default retention.

**Cause.** Recorders store ids. Only the audit log maps them to names and patches, and its CSV archive cannot be replayed.

**Fix.** Each control node copies the whole log, with its base snapshots, to `data_dir/route-archive` after each 32 MiB. A query from before the log prepends the copies that overlap its interval. Consecutive copies overlap by half.

Rejected: a replicated table of past names and patches. It would grow without bound in every checkpoint, and would lack the members, whom receipts and `explain` need.

**Cost and limits.** A control disk grows by two compressed copies of each audit record, and a snapshot for each 32 MiB. The copies are local. A node that lacks one answers as before, with the warning that the log may lack changes. So does every node for changes that 0.2.0 had already dropped, or that precede the restore of another cluster's backup. Refusing those exports would hide the recordings of every channel that never changed.

**Tests.** `exports/trimmed-audit-log-hides-recordings` in `testing/processes`, which failed before, and `the_route_archive_has_the_routes_that_the_log_has_dropped`. The remainder is the expected failure `a_node_without_the_route_archive_takes_no_other_channel`.
