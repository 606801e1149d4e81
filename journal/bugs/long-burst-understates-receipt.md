# A long burst had too few played frames

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** "played 6001 of 6985 frames" for a burst of 7,501 that was played whole.
- **Cause:** The query cut the burst between receipts, and the saturated index added 255 frames.
- **Fix:** A burst that crosses an end of the query is followed for up to 30 minutes each way. If its start stays unknown, no total is stated.
- **Other attempts:** A total for each listener was rejected unbuilt: the start and duration would still vary with the query.
- **Cost and limits:** Up to eight further queries without payloads.
- **Test:** `a_saturated_index_adds_no_frames_and_different_digests_conflict` in `crates/evidence/tests/evidence.rs`. The further queries have no test of their own, because they need a burst of minutes.
