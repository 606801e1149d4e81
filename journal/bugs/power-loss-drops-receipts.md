# A power loss dropped the receipts of continuous speech

**Found by** a review of the documented limits.

**Symptom.** Up to 11 s of finished bursts had no receipt.

**Cause.** Receipts wait for a pause or for the statistics, and were stored only while they could not be sent.

**Fix.** Final receipts that wait are stored every 2 s.

**Cost and limits.** Up to one write in 2 s during continuous speech on a recorded channel. The last 3.4 s and a running burst are
still lost. No complete fix exists: a receipt can be written only after its frame has played, and one that is written before would
claim speech that a power loss cut.

**Tests.** `a_power_loss_after_several_bursts_loses_no_receipt` in `crates/headset/src/receipts/tests.rs`.
`a_power_loss_just_after_a_burst_loses_no_receipt` is an expected failure.
