# A relay on an old disk played a talker whose mute was "in effect"

**Found by** an independent check of recorded histories. Both headsets were out of range at the mute. Then a relay started alone
on an older disk.

**Cause.** A headset that had fallen silent counted as switched off, so the relays' disks alone enforced the mute.

**Fix.** A headset that fell silent without ending its session lags, for a right that it loses, until it confirms the change.

Silence cannot be enforced instead: that relay and those headsets are in the same state as after a power cut with no mute, where
existing routes must carry voice.

**Cost.** `--wait` exits with 5, and names the headset, for a mute or move of someone whose headset lost power. The last step of
`with_one_relay_unreachable_a_mute_needs_each_headset_of_its_user` expected 0 for a killed headset. It now requires that the
headset is named, that its return ends the wait, and that an orderly exit causes none.

The original reproduction required `--wait` to exit with 0 while both headsets were out of range, which was the false answer. If its other steps
follow the exit with 5, the old route still plays, but the mute was never reported as in effect.

[A later fix](muted-talker-plays-after-in-effect.md) closed three cases that this one missed.

**Test.** `a_mute_waits_for_a_talker_who_fell_silent_without_leaving` in `crates/control/src/effect/tests.rs`.
