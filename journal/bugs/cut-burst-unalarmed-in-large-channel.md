# Above 32 headsets, speech stopped with no alarm

**Found by** an independent test of the supervision fixes. A quick restart of the talker, or a restore, cut a burst with no cue. A
link that dropped only large datagrams, or an earpiece that played no frame, did not warn the talker.

**Cause.** No records were sent above the limit, so a listener could not tell a cut from a lost last frame, and never learned of
frames that it missed. Presence failed too: each handshake made a headset present for 1.2 s, and a headset whose datagrams are
dropped attaches somewhere more often than that.

**Fix.** A talker sends records, marked `is_broadcast`, during a burst and for 1.8 s after it. Relays return them with every
listener's pongs, which they now always pad on such a channel. A listener alarms when an open burst has had no frame for 1.8 s.
One that misses speech alarms, and sends its withdrawal, for which the talker polls. A session makes its user present only from
its first datagram.

**Failed attempts.** An earlier one pushed each record in its own datagram, and blamed the padding for the talker's missing alarm.
The next let a session inherit the silence of the one that it replaced; a trace showed that the headset closed its sessions, and
attached at another site.

The rule for presence first applied to every user. It gains nothing without a member alarm, and it moved the overloaded cell's test to
79.7% played, against a limit of 80% (24 seeds: 79 to 92% with it, 77 to 91% without). It now applies only to members of safety-critical channels.

**Cost.** Above the limit, a talker pings ten times a second, and each pong has the size of a speech datagram. The talker, the
listener and their relays must be newer than 0.2.0.

**Test.** `a_restart_or_restore_that_cuts_a_burst_over_the_headset_limit_sounds_the_alarm`,
`speech_that_is_not_played_over_the_headset_limit_warns_only_its_two_ends` and
`a_link_that_drops_only_large_datagrams_warns_both_ends_over_the_headset_limit` in `crates/headset/tests/engine/supervision.rs`.
