# The promise check took a decoder's start for replayed audio

**Found by** a run of `tools.promise_check` with seed 31001.

**Symptom.** 0.2 s after joining a running burst, a listener played 120 ms at 2,000 Hz while the talker sent 1,600 Hz. That frequency stood for a time 0.45 s earlier, so the checks of order and age failed.

**Cause.** A decoder that starts within a burst lacks the encoder's pitch history. With pure tones, after the step from 2,100 to 1,600 Hz, it rings at 2,000 Hz. libopus alone, with no code of ours, gave that same symbol in 10 of 40,000 starts at random gains and frame offsets. Two smaller trials, with aligned frames and with concealment, had shown nothing.

**Fix.** The same frequencies now follow each other in steps of at most 200 Hz. The detector and the checks are unchanged.

**Tests.** The same trial gives no wrong symbol in 60,000 starts.
