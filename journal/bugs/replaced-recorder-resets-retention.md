# A replaced recorder deleted recordings that were over 30 days old

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With a retention of 365 days, a successor deleted the older hours of its moved `data_dir` within seconds.
- **Cause:** `ctl node enrol` writes a `node.toml` with no `recorder.retention_days`, and the store did not remember it.
- **Fix:** `data_dir` holds the retention, and a backfill page states the partner's. While the key is not set, the longest of these and the default applies. The file is read again before each deletion, and nothing is deleted while it is needed and unreadable.
- **Cost and limits:** Removing the key no longer shortens the retention; set it to 30. A retention under 30 days is not inherited. A `data_dir` that only 0.2.0 has written holds none.
- **Tests:** `recorders/replaced-recorder-resets-retention` in `testing/processes`; `a_longer_retention_is_inherited_unless_another_is_configured` in `crates/recorder/tests/store.rs`.
