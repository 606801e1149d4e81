# A locked device counted its crew's speech as lost

**Found by** an independent test of the console. One locked pooled device took its site's on-time share to 50%.

**Cause.** The relay still routes the holder's channels to it. The frames waited in its buffers for a view that would admit them,
and expired as missed.

**Fix.** A locked device discards those frames, and ignores the relay's count of routed frames for each ping interval in which it
was locked.

**Wrong guess.** Ignoring the relay's count alone changed nothing: 248 of 250 frames were still missed.

**Cost.** Real losses in the first ping interval after an unlock are counted only if the frames arrive late.

**Test.** `a_locked_unit_counts_no_missed_frames` in `crates/headset/tests/engine/pooled_devices.rs`, and
`test_a_locked_device_loses_no_speech` in `crates/console/tests/test_quality.py`.
