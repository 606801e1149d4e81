# "In effect" ignored an earlier change that still lagged

**Found by** an independent test of the control group. With a site cut off, a mute after a sign-out, a removal of an emptied
channel, and a repeated join or unmute all exited with 0.

**Cause.** The tracker took its headsets from one version's difference, while the relay was several versions behind.

**Fix.** `FormerHeadsets` records which headsets each user and channel has lost, until every relay has stored that. A change that
ends a right waits for them too, and a repeated grant waits for the first. Where a relay's version precedes the node's own
records, a user who has held a device, and a removed channel, wait for that relay.

Rebuilding the relay's snapshot from the audit log was rejected: it takes seconds on a long log, and misses versions that the
relay applied without reporting them. Waiting for all earlier changes would fail every `--wait` while one relay is down.

**Test.** `a_change_waits_for_the_headsets_that_an_earlier_lagging_change_has_not_reached` in
`crates/control/src/effect/tests.rs`.
