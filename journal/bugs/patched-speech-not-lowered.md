# Priority speech did not lower patched speech

**Found by** an independent test of the clients.

**Symptom.** Ordinary speech that was patched into a priority channel played at full level over the dispatcher.

**Cause.** The fix for patched speech's volume moved it to the protected bus, which is also exempt from ducking and from the talker limit.

**Fix.** The talker's channel selects the bus again, unless the listener's is safety-critical. The listener's channels set only the volume and its floor. With several of them, the loudest applies; one at volume 0 could silence the speech before.

**Tests.** `priority_speech_lowers_ordinary_speech_that_is_patched_into_its_channel`, `speech_that_is_patched_into_two_channels_of_a_listener_has_the_higher_volume`.
