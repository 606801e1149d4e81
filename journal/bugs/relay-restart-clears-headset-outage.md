# A relay's restart cleared `headsets_unreachable`

**Found by** a reading of the code. The critical problem left the status, although no headset had returned.

**Cause.** Only the relay's memory held the count of lost headsets.

**Fix.** A control node keeps that count until the relay has a reachable headset.

**Limit.** It is lost if the control node restarts too.

**Test.** `a_headset_outage_outlives_a_restart_of_its_relay` in `crates/control-server/src/soft_state/tests.rs`.
