# A paused recorder misdated speech

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** After a pause of 15 s, a burst was stored 13.8 s early in both copies.
- **Cause:** The recorder took status requests that had waited in its socket as current.
- **Fix:** Control nodes echo the recorder's monotonic time, and it ignores a sample whose round trip reaches 1 s. Headsets had the same mistake: they now move their time back only if statuses say so for over 2 s.
- **Other attempts:** Detecting the pause was rejected unbuilt: it misses a delay in the network.
- **Cost and limits:** Two optional fields.
- **Test:** `a_paused_recorder_and_one_with_a_wrong_clock_misdate_no_burst` in `crates/quayvox/tests/headset/recording/clocks.rs`; `a_status_that_waited_in_a_queue_misdates_no_receipt` in the headset.
