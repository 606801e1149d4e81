# After a recovery that lost nothing, `explain` asserted a lost change

- **Found by:** An independent test of [the fix for rebuilds](rebuild-denies-later-recordings.md), which caused it.
- **Symptom:** Until the next change, `explain` said "another version held then", and "no receipt" of a user who was not in the channel.
- **Cause:** A recovery's new lineage has no audit record, so the relays' revision counted as newer than the log.
- **Fix:** The first revision of a known lineage is no lost change.
- **Test:** `timeline/forced-recovery-misleads-explain` in `testing/processes`.
