# A replacement hid deleted blocks

- **Found by:** An independent test of the fixes to recorders.
- **Symptom:** `--verify` reported a truncated newest file, but not once a successor had the `data_dir`.
- **Cause:** `last_block` was verified only with the recorder's own key.
- **Fix:** The keys of its predecessors are accepted too.
- **Cost and limits:** It is still ignored if the files were moved after a rotation of the CA.
- **Test:** `the_deletion_of_the_newest_file_is_reported_after_a_restart` in `crates/recorder/tests/store.rs`.
