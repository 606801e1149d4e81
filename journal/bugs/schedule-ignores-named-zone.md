# A zone in brackets was ignored

- **Found by:** an independent test of operators' reports.
- **Symptom:** `2028-06-01T06:00[Europe/Copenhagen]` was scheduled for 06:00 UTC.
- **Cause:** jiff's civil `DateTime` accepts the annotation and discards it.
- **Fix:** `parse_time` and `parse_end_time` use it. An unknown zone, or an offset that contradicts it, is an error.
- **Cost:** None.
- **Test:** `uses_the_zone_in_brackets` in `crates/api/src/time.rs`.
