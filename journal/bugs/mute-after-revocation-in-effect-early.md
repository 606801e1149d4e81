# A mute after a lagging revocation was "in effect"

**Found by** an independent test of the control group. The revoked headset was still heard at a cut-off site.

**Cause.** The headset was neither enrolled nor reported, so nothing waited for it.

**Fix.** See [effect-ignores-earlier-change](effect-ignores-earlier-change.md). A node that started later takes revoked headsets
from the enrolment records.

**Test.** `a_change_waits_for_the_headsets_that_an_earlier_lagging_change_has_not_reached` in
`crates/control/src/effect/tests.rs`.
