# A relay's short pause gave false member alarms above 32 headsets

**Found by** an independent test of the voice path.

**Symptom.** A pause of 0.3 s, just after the other relay's restart, reported ten running members as lost.

**Cause.** Members with no standby yet were present only through the paused relay, whose trunk counts as down after 30 ms of
silence during speech.

**Fix.** The users of a relay of the same site stay present for 0.7 s after its last datagram. An idle trunk takes longer than
that to fail, so it gains no delay.

**Cost and limits.** A member whose only relay dies during speech is reported after up to 1 s, within the promised 2 s.

**Tests.** `a_short_pause_of_a_members_only_relay_gives_no_alarm_over_the_limit` in `crates/headset/tests/engine/supervision.rs`;
the case of this name.

**The case under load.** It failed when its talker had waited 26 s for a CPU: speech was broken throughout, and the alarm came 6 s after the pause, so it was correct.
It had also become insensitive, because members now regain a standby before the pause. It now blocks that standby, requires an alarm for a lasting pause, and does not judge a starved round.
