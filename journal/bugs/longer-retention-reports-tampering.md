# A longer retention reported tampering

- **Found by:** An independent check of suspected bugs.
- **Symptom:** After `retention_days` was raised, the oldest hour was "tampered with".
- **Cause:** A query excused missing predecessors by the present setting.
- **Fix:** It excuses those before the oldest stored hour, as `--verify` does.
- **Test:** `an_hour_that_expired_under_a_shorter_retention_is_no_damage` in `crates/recorder/tests/store.rs`.
