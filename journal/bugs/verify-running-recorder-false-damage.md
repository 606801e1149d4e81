# `--verify` reported damage in a running store

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** "the block before one of its blocks is missing", if a minute ended during the scan.
- **Cause:** The files were listed once, and the newest named a block in a later file.
- **Fix:** The minutes of missing predecessors are read again. Hours that expired meanwhile are no damage.
- **Test:** `writes_and_deletions_during_a_verification_are_no_damage` in `crates/recorder/tests/store.rs`.
