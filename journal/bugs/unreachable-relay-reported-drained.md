# A cut-off relay was reported as drained

**Found by** an independent test of the control group. `node drain --wait` exited with 0, and the relay kept its headsets.

**Cause.** A change of the topology affects no headset, so nothing was awaited.

**Fix.** A drain is in effect only once its relay has stored it.

**Test.** `a_drain_waits_for_its_own_relay_only` in `crates/control/src/effect/tests.rs`.
