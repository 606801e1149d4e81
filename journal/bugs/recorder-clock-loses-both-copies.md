# One recorder's clock destroyed both copies

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** A recorder restarted 10 years behind at a site that was cut off. Neither recorder kept the speech that followed.
- **Cause:** Relays dated all batches by the first recorder's host clock. The other recorder dropped them as expired, and confirmed them.
- **Fix:** A recorder marks an unconfirmed time. A relay keeps a confirmed one; before it has one, two hosts among itself and its recorders must agree within 2 s. A recorder stores each frame that it confirms, whatever its time.
- **Other attempts:** Rejected unbuilt: a silent unconfirmed recorder, which stops recording at a site that is cut off; dating each copy by its own recorder, which stores speech at two times.
- **Cost and limits:** While no two clocks agree, batches wait in the relay's bounded backlog. Receipts that are expired, or over a day ahead of a confirmed time, are still dropped.
- **Test:** `a_paused_recorder_and_one_with_a_wrong_clock_misdate_no_burst` in `crates/quayvox/tests/headset/recording/clocks.rs`; `a_frame_is_stored_whatever_the_clock_of_the_recorder_says` in `crates/recorder/tests/store.rs`; `one_wrong_clock_dates_no_batch` in the relay.
