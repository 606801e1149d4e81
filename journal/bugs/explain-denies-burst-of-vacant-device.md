# `explain` said that a burst was not routed to a device that had played it

**Found by** an independent test of the operator's tools.

**Symptom.** A pooled device's holder was signed out just after a burst. For a time after that, `explain` said that the burst "was not routed" to the device.

**Cause.** A device is replaced by its holder only at the requested time, and receipts are stored under the holder.

**Fix.** If the device had a holder during such a burst, the answer names the holder, under whom the receipt is.

**Tests.** `timeline/explain-denies-burst-of-vacant-device` in `testing/processes`, which failed before.
