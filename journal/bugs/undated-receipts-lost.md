# Receipts were lost before the time was known

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** A headset that started while the recorders were down kept 64 receipts, and none across a clean restart.
- **Cause:** Only records with the cluster's time were stored.
- **Fix:** Up to 2,500 undated receipts and alarms are stored at power-off, on the host's wall clock. The next process uses that clock only to measure the elapsed time, and marks the times as estimates. A relay's frames date the burst where they exist.
- **Other attempts:** The old test required that nothing be stored without a time, which is the bug: a headset cannot tell absent recorders from unreachable ones. Its replacement still requires no message, no write while running, and a bound.
- **Cost and limits:** A larger state file, even without recorders if a channel is safety-critical. A killed process loses undated records. If the wall clock was reset, the restart counts as immediate, so after a long one the receipt appears as a separate burst with an estimated time.
- **Test:** `undated_receipts_survive_restarts_and_are_dated_by_the_elapsed_time` in `crates/headset/src/receipts/tests.rs`.
