# A change of device halved a receipt

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** "played 201 of 401 frames", although the two devices played all.
- **Cause:** Only the best headset counted.
- **Fix:** Receipts of all headsets are summed, less each overlap.
- **Other attempts:** An old test expected 88 for receipts of frames 0 to 39 and 100 to 147 on one headset, and 0 to 59 on another. That was this bug: 108 distinct frames were played.
- **Test:** `each_played_frame_counts_once_across_headsets_and_different_payloads_conflict` in `crates/evidence/tests/evidence.rs`.
