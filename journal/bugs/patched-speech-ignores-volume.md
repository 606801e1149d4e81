# Patched speech ignored the volume of the listener's channel

**Found by** an independent test of devices and links.

**Symptom.** Speech patched into a safety-critical channel was silent at volume 0, and a channel's volume had no effect on it.

**Cause.** The gain and the mixer bus came from the talker's channel.

**Fix.** The gain comes from the listener's channel. Speech is protected if either channel is safety-critical. The fix of [patched-speech-not-lowered](patched-speech-not-lowered.md) removed that protection for a time, because only the volume's floor had a test: priority speech lowered a patched lift by 12 dB. A rerun of the first case showed it.

**Cost and limits.** None known.

**Tests.** `patches::patched_speech_has_the_volume_and_the_floor_of_the_listeners_channel`, `priority_speech_does_not_lower_speech_that_is_patched_into_a_safety_critical_channel`.
