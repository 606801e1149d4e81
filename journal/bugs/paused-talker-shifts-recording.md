# Speech after a talker's pause was exported early

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** After a pause of 4 s within a burst, the rest was 4 s early, with no hole.
- **Cause:** Frames were placed by their sequence alone.
- **Fix:** A run ends where the time departs from the sequence. A burst keeps each pause of 0.3 s or more, which is a hole. Only runs date a burst that has any.
- **Other attempts:** Rejected unbuilt: splitting the burst, because one receipt spans the pause.
- **Cost and limits:** A shift under 0.3 s remains, because two relays' times can differ by almost that.
- **Test:** `frames_after_a_pause_of_the_talker_keep_their_times` in `crates/evidence/tests/evidence.rs`.
