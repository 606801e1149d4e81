# A steady delay dropped almost every frame

**Found by** an independent test of devices and links.

**Symptom.** On a lossless link whose delay lay in a range under 2 ms wide, as few as 0 of 213 frames played.

**Cause.** The arrival estimator assumed that a frame waits half an output block. The real wait is up to a whole block, and constant within a burst. Playout dropped frames that the estimator counted as timely, so the delay was never extended. The scenarios' delays all have jitter, which hid this.

**Fix.** Each arrival is judged by its real wait for the next block, and the extended delay includes that wait. Assuming a whole block was rejected unbuilt: it makes timely speech late. That alone still dropped 89 frames: an extended delay equalled its limit and decayed, so a frame due at the start of a block expired. Its target is now 1 ms below the limit. A build that raised the limit instead failed the test of overloaded relays (99.1% on time); that figure varies from 98.6% to 100% with the seed even without any change.

**A second bug.** The fix was first reverted, because `speech_recovers_within_two_seconds_of_a_full_line` fell to 99.55% in its ninth second. A trace showed that the frames were late, not lost. The latest 100 frames of one stream still held 20 late ones from the full line, so one reordered frame extended its delay for 28 frames. An extension now also needs two late frames among the latest 25. We first blamed the rule for batches, wrongly. The test's worst second is now at least 99.91% in 12 seeds.

**Cost.** Speech in that range plays late, after its first four frames.

**Tests.** `playout::a_steady_delay_near_the_deadline_drops_no_frame`, which dropped 90 of 90 frames; `one_late_frame_does_not_resume_an_episode_that_has_ended`.
