# A recovered change hid a recording

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** After `--restore-disk`, a stored burst was "not recorded", with no warning.
- **Cause:** Recovered changes have the time of the last dated one, and counted as made before the interval.
- **Fix:** The history starts at the last dated change. A recovered one marks it as incomplete, and a channel that is missing there is taken from either side of the gap.
- **Cost and limits:** The warning covers all times up to the next dated change.
- **Test:** `changes_that_are_recovered_without_their_times_hide_no_recording` in `crates/quayvox/tests/headset/recording/history.rs`.
