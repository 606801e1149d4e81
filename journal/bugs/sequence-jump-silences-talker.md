# One faulty sequence number silenced its talker

**Found by** a review of the promises.

**Symptom.** After one frame far ahead, all further frames counted as duplicates.

**Cause.** The listener's high-water mark, and the relay's expected frame, only advanced.

**Fix.** A frame far behind the mark starts the stream again if it was captured after the latest frame arrived, which no copy can be. The relay follows such a frame too.

**Cost and limits.** About three frames are lost.

**Tests.** `a_talker_is_heard_again_after_its_sequence_jumps_ahead_and_returns`.
