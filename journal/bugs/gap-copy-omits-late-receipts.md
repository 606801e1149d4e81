# The copy of a gap omitted an offline headset's receipts

- **Found by:** An independent test of the fixes to recorders.
- **Symptom:** A receipt that was 150 s old arrived during one recorder's outage. The loss of the other's disk then lost it.
- **Cause:** It is filed under its burst's minute, and a gap was copied only from one minute before its start.
- **Fix:** A batch's coverage lists the minutes of its late receipts and alarms. A recorder that copies the batch also asks for the reports of those minutes.
- **Cost and limits:** One optional field. Batches that 0.2.0 stored list none.
- **Test:** `an_old_report_in_a_missed_batch_is_copied` in `crates/recorder/tests/store.rs`.
