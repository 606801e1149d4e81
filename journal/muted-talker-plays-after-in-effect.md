# A muted talker played after "in effect", and `--wait` failed for a pulled battery

**Found by** an independent test of [the first fix](stale-relay-plays-muted-talker.md). Silent headsets were overlooked if their
relays or the control nodes restarted, or if a restore made the mute. And one headset that had lost power kept each change of its
user from being in effect.

**Cause.** Silence was recorded only from a running relay's report, in a control node's memory. The rule also ignored that the
listeners' own views stop a talker.

**Fix.** A headset may be running until it ends a session. Relays tell a control node that connects which sessions have timed out.
Such a headset lags only if it had a route to or from another one that has not applied the change; after a restore, any two lag.
Listeners now store the loss of a talker.

**Still open.** No node can tell a pulled battery from a dead spot, so two in one crew still give exit status 5. A lone silent
headset that was moved can hear its old crew through a relay that starts alone on an old disk, as in 0.2.0. The knowledge is lost
if both the relays and the control nodes restart.

**Rejected.** A counter on the relay's disk, which headsets present, would show only copies from before the headset's last
contact.

**Test.** `one_silent_headset_delays_no_change_that_its_crew_has_applied` and
`silent_headsets_delay_a_restore_and_a_mute_at_a_restarted_control_node` in `crates/control/src/effect/tests.rs`.
`a_mute_waits_3_s_for_a_talker_whose_relays_have_restarted` required "in effect" with both ends missing, which is the bug; it now
requires the listener's return. The test of the first fix now has both ends silent.
