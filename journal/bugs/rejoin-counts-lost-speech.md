# A rejoin at another site counted the absence as lost speech

**Found by** an independent test of the console. A listener left another site's channel and joined it again during one burst. Up
to 15 s counted as lost.

**Cause.** The listener's relay remembered the talker's last sequence, and took the gap for an outage of the line.

**Fix.** The relay forgets that sequence when its sweep finds no session that listens to the channel.

**Test.** `the_frames_before_a_rejoin_at_another_site_do_not_count_as_missed` in `crates/headset/tests/engine/outages.rs`.
`test_rejoining_during_a_burst_loses_no_speech` in `crates/console/tests/test_quality.py` runs it on real processes, but does not
always fail without the fix.
