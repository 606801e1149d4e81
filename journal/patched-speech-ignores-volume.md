# Patched speech ignored the volume of the listener's channel

**Found by** an independent test of devices and links.

**Symptom.** Speech patched into a safety-critical channel was silent at volume 0, and a channel's volume had no effect on it.

**Cause.** The gain and the mixer bus came from the talker's channel.

**Fix.** The gain comes from the listener's channel. Speech is protected if either channel is safety-critical or has priority.

**Cost and limits.** None known.

**Tests.** `patches::patched_speech_has_the_volume_and_the_floor_of_the_listeners_channel`.
