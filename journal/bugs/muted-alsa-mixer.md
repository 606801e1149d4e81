# An earpiece that was muted in ALSA's mixer raised no alarm

**Found by** a review of the promises.

**Symptom.** The stream kept running, in silence.

**Cause.** Only PulseAudio devices were polled.

**Fix.** A thread polls the mixer of the output's card. `Master` or `PCM`, or all output controls together, count as muted when off or below -60 dB.

**Cost and limits.** Tested through ALSA's PulseAudio control plugin, not on a sound card. A muted `Headphone` beside an open `Speaker` is not detected, because the client cannot know which is in use.

**Tests.** `an_earpiece_that_is_muted_in_the_alsa_mixer_sounds_both_alarms`.
