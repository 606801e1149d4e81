# The deletion of a recorder's newest blocks was not reported

- **Found by:** Reading the design of the hash chain.
- **Symptom:** After the newest file was deleted and the recorder restarted, that time was an ordinary hole.
- **Cause:** Only the next block named a block, and a restart continued the chain from whatever was left.
- **Fix:** After each synced block, the recorder overwrites `last_block` with its signed id. Queries and `--verify` require that block, and a restart continues the chain from it. The test of an interrupted write had truncated a confirmed block; it now also reverts `last_block` and reopens the store, as a crash does.
- **Cost and limits:** One more signature and one unsynced write for each block. Whoever also deletes or reverts that file leaves a store that equals an older one, which no local check can detect. Deleted oldest hours equal expired ones.
- **Test:** `the_deletion_of_the_newest_file_is_reported_after_a_restart` in `crates/recorder/tests/store.rs`, an expected failure before.

A later suspicion, that a power loss leaves an outdated or torn `last_block` and so a false report, did not reproduce: that file can only name a synced block.
`an_outdated_or_torn_last_block_file_is_no_damage` tries each earlier value.
