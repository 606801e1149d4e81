# A quick restart cut a burst with no alarm

- **Found by:** an independent test of voice on real processes.
- **Symptom:** A signaller's client was killed during a burst and restarted within 1 s. The driver heard silence and no cue.
- **Cause:** The new run's record renewed the echo before its timeout, and its "not talking" passed for a release. After an orderly stop, it
  also replaced the departure in the relay's table before any member had asked for that.
- **Fix:** A record with a new stream during a burst is a departure that cuts the burst. That alarm lasts until its talker is
  heard again, or 10 s; it used to end as soon as the talker was a speaker again. A pause in the speech is measured up to the last played
  frame, so the outage does not count towards it.
- **Failed attempts:** Holding the alarm of every cut burst made it outlast an unmute by up to 10 s, which the simulator's detour test
  rejects. After a mute or a move, the alarm still ends when the talker is a speaker again.
- **Cost:** None.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `a_restart_that_cuts_a_burst_sounds_the_alarm_until_the_talker_is_heard`.
