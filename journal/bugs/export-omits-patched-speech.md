# An export omitted patched speech

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Speech was missing if its patch was removed during a partition, or by a later restore.
- **Cause:** Patches came from the audit log alone.
- **Fix:** See `recording-enabled-during-partition.md` and `restore-hides-recordings.md`.
- **Test:** `speech_that_a_relay_stored_under_earlier_routes_is_exported` in `crates/control-server/src/recordings/tests.rs`.
