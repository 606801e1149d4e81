# A suspended schedule ran after a rebuild

**Found by** an independent test of the operator's tools. Its author had been demoted and promoted again after the backup.

**Cause.** Relays restore an account's newest rights, and not the suspension.

**Fix.** Before an adoption, the leader checks each pending schedule against the rights at each adopted version, and commits its
suspension as a new kind of entry.

**Rejected.** Listing suspensions in the deltas, or deriving them when the adoption applies: stored entries would replay
differently.

**Cost.** If a relay supplies only a snapshot, any edit of the author's account suspends the schedule, and the status says so.

**Limit.** It needs rules version 3, so a backup of 0.2.0 does not get it.

**Test.** `testing/processes/cases/schedules/rebuild-runs-suspended-schedule.py`.
