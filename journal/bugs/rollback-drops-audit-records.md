# Recovered changes had no audit records

**Found** by an independent check of known bugs. After relays had restarted, a control rollback recovered ten changes with no record.

**Cause.** A restarted relay forgot its stored deltas, and answered with a snapshot.

**Fix.** It loads them into its delta log.

**Second fix.** A compaction deleted every stored delta, so a relay that restarted just after one supplied none. It now writes the last
64 KiB of them with the snapshot, under a key that 0.2.0 ignores. Keeping all 1 MiB of the delta log was rejected unbuilt: a value
over 128 KiB makes the database compact itself first, in the write that a mute waits for.

**Cost and limits.** Each compaction writes up to 64 KiB more. Older deltas, and a single larger one, still bring no record; the audit log
marks the gap. [No bounded store can supply them all](bounded-history.md).

**Tests.** `restarted_relay_supplies_its_stored_deltas`, and `restarted_relay_supplies_the_deltas_before_its_last_compaction`.
