# A CA rotation made a replaced recorder's files unreadable

- **Found by:** An independent check of suspected bugs.
- **Symptom:** After a replacement and a rotation, older files were "tampered with".
- **Cause:** Another recorder's key was verified only through the present CA.
- **Fix:** At its start and during a rotation, a recorder lists the keys that it can verify in `data_dir/ID.keys`, and signs that with its first key. Its successor inherits the list.
- **Other attempts:** Rejected unbuilt: keeping retired CAs, whose leaked key could then certify a forger.
- **Cost and limits:** A start reads two headers for each stored hour. Files that reach the successor only after the rotation, or that an earlier release has already orphaned, still fail.
- **Test:** `the_files_of_replaced_recorders_verify_after_each_rotation_of_the_ca` in `crates/recorder/tests/store.rs`.
