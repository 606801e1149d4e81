# A receipt counted the frames of a short earpiece failure

**Found by** a review of the promises.

**Symptom.** A failure that ended before its alarm left its frames audible in the receipt.

**Cause.** Receipts used only the alarm, although the client suspects an earpiece after 100 ms.

**Fix.** Frames are inaudible while it is suspected, and from 120 ms before.

**Cost and limits.** A stall under 100 ms, or a mute between two polls 150 ms apart, is not seen. Before an alarm, some frames are subtracted twice, so the receipt errs towards not heard.

**Tests.** `the_frames_of_an_earpiece_failure_too_short_for_an_alarm_are_inaudible`, `a_receipt_omits_the_frames_of_a_short_earpiece_failure`.
