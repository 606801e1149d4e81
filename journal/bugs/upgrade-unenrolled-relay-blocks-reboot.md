# A relay that 0.2.0 added, and that never enrolled, blocked changes after a reboot

**Found by** an independent test of the upgrade.

**Symptom.** The leader waited for a relay that had no certificate.

**Cause.** [The list of unenrolled nodes](unenrolled-relay-blocks-reboot.md) has only nodes that were added under rules version 3.

**Fix.** An older node also counts as unenrolled if it has no certificate record, and its only token is unused and came with its
addition in the audit log. A later token proves nothing, because a running 0.1.0 relay has no record either.

**Cost and limits.** The leader still waits if that token is gone, or after a restore or a forced recovery. The status names the relay.
Without the token, its record equals that of a relay which enrolled under 0.1.0 and has been down since, and which may hold the only
copy of a version. The leader must wait for that one, so it waits for both; removing the relay ends the wait for good.

**Tests.** `reboot_waits_for_an_added_relay_only_once_it_may_have_enrolled`, with both rules versions. The open case is the
expected failure `reboot_does_not_wait_for_an_unenrolled_relay_of_the_previous_release_with_no_token`.
