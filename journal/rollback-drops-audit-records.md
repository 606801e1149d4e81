# Recovered changes had no audit records

**Found** by an independent check of known bugs. After relays had restarted, a control rollback recovered ten changes with no record.

**Cause.** A restarted relay forgot its stored deltas, and answered with a snapshot.

**Fix.** It loads them into its delta log. Deltas that the relay has compacted into its snapshot (after 64 KiB or more) still bring no record; the administration log names the adopted range.

**Test.** `restarted_relay_supplies_its_stored_deltas`.
