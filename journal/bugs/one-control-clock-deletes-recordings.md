# One control node's clock deleted every recording

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** A control node that started alone, 40 days ahead, made both recorders delete everything within 10 s.
- **Cause:** It sent its own clock as the cluster's time, and a recorder trusted any three samples.
- **Fix:** A time is confirmed once a majority of the voters' clocks bounds it on each side, within 2 s. A recorder adopts, and deletes by, no other.
- **Other attempts:** Rejected unbuilt: sending no status request, which makes recorders look unreachable; omitting the time, which an older recorder reads as 1970.
- **Cost and limits:** Deletion waits after a recorder's start until a confirmed, upgraded control node reaches it. A sole voter confirms its own clock.
- **Test:** `a_control_node_that_starts_alone_with_a_fast_clock_deletes_and_dates_nothing` in `crates/quayvox/tests/headset/recording/clocks.rs`.
