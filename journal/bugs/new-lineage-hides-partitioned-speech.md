# A new lineage hid the speech of a site that was cut off

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After a forced recovery or a restore, that speech was exported as silence.
- **Cause:** A burst's lineage had to be that of the audit log.
- **Fix:** The relay's own routes count too; see `recording-enabled-during-partition.md`.
- **Test:** `speech_that_a_relay_stored_under_earlier_routes_is_exported` in `crates/control-server/src/recordings/tests.rs` covers the mechanism, but changes no lineage.
