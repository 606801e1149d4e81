# A repeated key with another time was acknowledged

- **Found by:** an independent test of the control API.
- **Symptom:** The second request got 200, and scheduled nothing.
- **Cause:** A key's fingerprint omits the due time.
- **Fix:** `add_schedule` compares the stored time with the requested one, and reports a conflict.
- **Rejected:** With the time in the fingerprint, retries of keys that are already stored would have become conflicts.
- **Cost:** None.
- **Test:** `repeated_schedule_key_reports_another_time_or_a_cancellation` in `crates/quayvox/tests/ctl/routing.rs`.
