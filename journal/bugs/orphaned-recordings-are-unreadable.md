# Files that a rotation under 0.2.0 orphaned stayed unreadable

- **Found by:** An independent test of [the fix for moved files](late-moved-recordings-are-unreadable.md).
- **Symptom:** A recorder was replaced and the CA rotated under 0.2.0. After the upgrade, its files were still "tampered with".
- **Cause:** Only the retired CA certified their key. An earlier verdict, that nothing trusted tells them from a forgery, overlooked the hash chain.
- **Fix:** A successor's first block names the digest of its predecessor's last, which it verified at its start. That chain leads back to a header with the predecessor's key, which is then trusted and listed. A retired CA still certifies nothing.
- **Cost and limits:** A start reads two headers of each hour once more, and the headers of three hours for each unknown key.
- **Open, with no fix:** If the successor never started on the files while their CA was trusted, no trusted signature covers their key, so they equal a forgery made with the retired CA. And a restore under 0.2.0 discarded the only record of which id a newer channel had; recordings have no names. A backup from before that restore brings it back.
- **Tests:** `files_that_a_rotation_under_an_earlier_release_orphaned_verify_through_the_hash_chain` in `crates/recorder/tests/store.rs`. Expected failures: `orphaned_files_that_no_trusted_block_follows_are_read` there, and `a_channel_whose_audit_records_an_earlier_release_discarded_is_found` in `crates/control-server/src/recordings/tests.rs`.
