# Differing copies were not reported

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** A rewritten copy was exported with `damaged: false`.
- **Cause:** A timeline fetched no payloads, so it compared nothing.
- **Fix:** A recorder returns a 32-bit digest in place of each omitted payload. The WAV file marks a burst whose copies differ.
- **Other attempts:** Fetching payloads was rejected unbuilt: it lowers the longest timeline.
- **Cost and limits:** Four bytes and one hash for each frame of a timeline. Which copy is right is not decided.
- **Test:** `a_saturated_index_adds_no_frames_and_different_digests_conflict` in `crates/evidence/tests/evidence.rs`. It covers only the comparison, so `recorders/differing-copies-not-reported` checks the timeline and the export on real processes.

Since a store names its newest block in `last_block`, `--verify` also fails for a rewritten one, which the original reproduction required to pass. With that file deleted too, the comparison of copies still reports it.
