# The audit log dated a late commit at its request

**Found by** an independent test of recordings and receipts.

**Symptom.** `ctl audit` dated a mute over 20 s before the majority returned and committed it.

**Cause.** An entry's time is fixed before its commit, and replicas cannot use their own clocks.

**Fix.** The leader that commits a change 5 s or more after its request records that time in a second entry. It does so for an entry of
the previous term only once that term's leader reports that it did not commit it. Otherwise a change that was acknowledged just before a
power cut would be dated after it. Recordings keep the request's time, which they need as a lower bound.

**Cost and limits.** One more entry for each late change. The request's time stays if the previous leader is down or has restarted, because
nothing then shows whether it had committed the change. It also stays if a further election intervenes, or if over 64 KiB of records
follow before the second entry.

**Tests.** `an_audit_record_is_not_dated_long_before_its_commit` and `a_change_that_commits_just_before_an_outage_keeps_its_time`. The
first read the time at the instant of the commit, from a node with no clock, which no fix could pass. It now gives the nodes a clock,
waits for the second entry, and bounds the time on both sides. The open case is the expected failure
`a_late_commit_is_dated_after_a_restart_of_its_first_leader`.
