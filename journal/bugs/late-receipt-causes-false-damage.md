# A late receipt made an intact file look tampered with

- **Found by:** An independent test of the fixes to recorders.
- **Symptom:** After the oldest hour was deleted, a receipt of that hour arrived. `--verify` then reported the next hour's first file.
- **Cause:** The receipt created the hour's directory again, and the oldest directory counted as the start of the chain.
- **Fix:** Leading hours that have no coverage do not count.
- **Cost and limits:** Each query reads the headers of one more file.
- **Test:** `an_hour_that_expired_under_a_shorter_retention_is_no_damage` in `crates/recorder/tests/store.rs`.
