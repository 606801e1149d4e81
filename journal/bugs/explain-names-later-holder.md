# `explain` named a device's later holder for a burst's start

**Found by** an independent test of [the fix that caused it](explain-denies-burst-of-vacant-device.md).

**Symptom.** After a sign-in during a burst, `explain` said that the holder had the device at the burst's start.

**Cause.** The holder came from either end of the burst, and the sentence had the time of its start.

**Fix.** It says "during that burst", and that the receipt is under the holder's name.

**Tests.** `timeline/explain-names-later-holder` in `testing/processes`, which failed before.
