# Three taps selected no channel with a slow microphone

**Found by** an independent test of the clients.

**Symptom.** With over 15 ms of input latency, no number of taps selected a channel.

**Cause.** A tap counted only if its reply was an error, but a press that waits for audio is answered before it applies.

**Fix.** A tap counts if the status shows no talk channel.

**Tests.** `three_taps_select_a_channel_while_presses_wait_for_the_microphone`.
