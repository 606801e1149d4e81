# A revoked headset talked again behind relays on old disks

**Found by** an independent review of recent fixes. It restarted while no control node ran. In a variant, a restarted listener
played a talker who had been muted while off.

**Cause.** Since [the fix for restarted headsets](restarted-headset-silent.md), a rebooted relay admits a headset with no view.
Neither headset had stored what it knew.

**Fix.** A headset stores a refusal as not enrolled, and then attaches only to a relay that is current. It also stores each view
that removes or mutes a talker, and never starts on an older one.

**Cost.** Each listener writes its state file when a talker of its channels leaves or is muted.

**Still open.** A headset that was off at the change has stored nothing. It and the relay are then in the state that a power cut
with no change leaves, in which voice must continue.

**Test.** `a_revoked_headset_stays_out_when_it_restarts_beside_a_relay_on_an_old_disk` and
`a_restarted_listener_keeps_a_mute_that_the_talker_and_an_old_disk_lack` in `crates/headset/tests/engine/stored_view.rs`.
`a_mute_that_is_in_effect_holds_after_a_restart_on_a_cut_off_relay` now clears the listener's state, so that it still tests the
talker's alone.
