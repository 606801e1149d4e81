# Silent open microphones displaced speech

**Found by** an independent test of devices and links.

**Symptom.** A listener of 16 silent microphones on safety-critical channels heard neither an ordinary channel nor a call.

**Cause.** Each priority or safety-critical stream reserved one of the 16 slots, whatever its level. A call ranked as ordinary speech.

**Fix.** Such a stream reserves a slot only within 1 s of speech, or of a sound over -30 dBFS; with speech alone, a signal tone reserved none. A call always passes.

**Cost and limits.** Silent streams are still decoded, so over 16 can be. A talker who is left out only at one listener, by 16 others who speak, still gets no cue.

**Tests.** `talker_limit::silent_safety_critical_microphones_displace_no_speech` and `safety_critical_speech_displaces_no_call`.
