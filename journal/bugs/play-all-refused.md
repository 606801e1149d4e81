# "Play all" was refused

- **Found by:** An independent test of reports and monitoring.
- **Symptom:** "The audit log has no channel", if the interval began five minutes before the channel.
- **Cause:** The player stopped at the first part of five minutes that had no recording.
- **Fix:** It starts at the first burst with audio, and skips such parts.
- **Other attempts:** Skipping alone left up to five minutes of silence before the first burst.
- **Test:** `test_play_all_skips_the_time_before_the_channel` in `crates/console/tests/test_explanations.py`.
