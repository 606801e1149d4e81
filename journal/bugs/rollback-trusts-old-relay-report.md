# A rollback trusted old relay reports

**Found** by an independent test of the control group. A mute that every relay had stored was lost, and all relays reported a fork.

**Cause.** The leader accepted any report of the last 3 s, including one from before the mute.

**Fix.** A relay counts only when it answers, with nothing newer, a `Fetch` sent in this rollback epoch. Each connection has at most one open fetch, so answers need no id and relays of every release take part. Cost: one round trip.

**Test.** `relay_report_from_before_the_rollback_ends_no_epoch`. Its first form passed without the fix; it now delivers delayed reports after the election.
