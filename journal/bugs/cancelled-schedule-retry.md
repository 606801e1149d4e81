# The retry of a cancelled schedule was told to use a new key

- **Found by:** an independent test of suspected faults.
- **Symptom:** A client that followed the advice would create the cancelled change again.
- **Cause:** The response is built from the schedule's record, which the cancellation removes.
- **Fix:** The response is a committed conflict that names the schedule, and says that it was cancelled, or has run and
  been removed.
- **Rejected:** Repeating the first response would call a cancelled schedule pending. A new `cancelled` state would not
  parse in existing clients.
- **Cost:** None.
- **Test:** `repeated_schedule_key_reports_another_time_or_a_cancellation` in `crates/quayvox/tests/ctl/routing.rs`.
