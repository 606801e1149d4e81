# A rollback lost accounts silently

**Found by** an independent check of known bugs. After every control disk rolled back, an account, a token, a schedule and a badge
were gone, and the status listed no problem.

**Cause.** Relays hold no secrets, and a creation takes no version, so nothing showed that one was missing.

**Fix.** Relays store the greatest time in the administration log. If theirs is later than its own, the leader commits a loss
record with that time, so the next reboot reports nothing. An adoption also records the badges, listed credentials and keys that
it cannot recover. The status has `data_lost` until the next administration record is a day old. The records are ordinary entries,
which 0.2.0 applies too.

**Rejected.** A version for each creation: it changes how stored entries replay. Waiting for an operator: no copy would return,
and mutes would be refused.

**Still open.** The data is lost, because every copy is. Relays could hold it only encrypted, and the one key that the control
nodes share is the CA's, whose thief must not get later password hashes. That was not built. The same record is all that remains
of emergencies beyond the 4,096 that relays hold. While every relay still runs 0.2.0, none stores the time, and a creation leaves no
other trace there, so its loss cannot be reported (`rollback_reports_a_lost_token_with_relays_of_the_previous_release`).

**Cost.** Each relay writes its disk after an administration record, at most once in 50 ms for each control node.

**Test.** `testing/processes/cases/recovery/rollback-loss-is-unreported.py`, and
`rollback_reports_a_lost_token_once_and_a_reboot_reports_nothing`. `testing/processes/cases/recovery/rollback-loses-accounts.py`
stays an expected failure.
