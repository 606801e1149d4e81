# A slow earpiece played nothing, with no cue

**Found by** an independent test of the clients.

**Symptom.** With 280 ms of output latency, or 130 ms and a talker's 150 ms, every frame expired.

**Cause.** No frame may play after 300 ms, and only the input latency was checked.

**Fix.** An earpiece of over 40 ms counts as lost for 5 s after a frame that its delay alone leaves no time for. Counting the talker's delay too was wrong: a review showed that one slow microphone then alarmed its listeners' lifts. The C library's limit for the input falls from 250 to 200 ms, which a 40 ms earpiece can play.

**Cost and limits.** A microphone with 200 to 250 ms now alarms, although a very fast earpiece could play it. For two devices that are too slow only together, see [two-slow-devices-give-no-cue](two-slow-devices-give-no-cue.md).

**Tests.** `only_an_earpiece_too_slow_for_all_speech_is_reported`.
