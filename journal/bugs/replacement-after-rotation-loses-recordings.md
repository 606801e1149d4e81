# A replacement after a rotation made recordings unreadable

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Files from before the rotation were "tampered with".
- **Cause:** They carry a certificate of the retired CA.
- **Fix:** The old recorder certifies its key again during the rotation; see `rotation-invalidates-recordings.md`.
- **Test:** `the_files_of_replaced_recorders_verify_after_each_rotation_of_the_ca` in `crates/recorder/tests/store.rs`.
