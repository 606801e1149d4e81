# A muted talker played after "in effect"

**Found by** an independent test of [the first fix](stale-relay-plays-muted-talker.md). A silent headset was overlooked if its
relays or the control nodes restarted, or if a restore made the mute.

**Cause.** Silence was recorded only from a running relay's report, in a control node's memory.

**Fix.** A headset may be running until it ends a session. Relays tell a control node that connects which sessions have timed out.
A restore waits for each such headset.

**Cost.** No node can tell a pulled battery from a dead spot, so `--wait` exits with 5 for either. [An attempt to narrow
that](second-change-in-effect-early.md) was undone.

**Still open.** The knowledge is lost if both the relays and the control nodes restart.

**Rejected.** A counter on the relay's disk, which headsets present, would show only copies from before the headset's last
contact.

**Test.** `silent_headsets_delay_a_restore_and_a_mute_at_a_restarted_control_node` in `crates/control/src/effect/tests.rs`.
`a_mute_waits_3_s_for_a_talker_whose_relays_have_restarted` required "in effect" with the talker missing, which is the bug; it now
requires the talker's return.
