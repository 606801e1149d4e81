# Two headsets of one user with equal device tags were heard one at a time

**Found by** a review of the promises.

**Symptom.** After two simultaneous enrolments, 1 time in 256, a listener played 50 of 100 frames.

**Cause.** A listener takes a new stream with the same tag for a restart, and rejects it while the old one runs.

**Fix.** If both streams capture a frame after the listener has seen both, each gets its own buffer.

**Cost and limits.** The later talker loses its first four frames or so.

**Tests.** `two_headsets_of_one_user_whose_ids_share_their_low_8_bits_are_both_heard`.
