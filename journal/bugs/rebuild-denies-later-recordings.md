# After a rebuild, speech since the backup was "not recorded"

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Control nodes and relays lost their disks, and the recorders did not. A channel whose recording was turned on after the backup could not be exported, and `explain` denied a route with no caveat.
- **Cause:** The rebuilt audit log has no trace of the lost changes.
- **Fix:** The recorders' coverage names the revisions that relays used. If one is newer than the log's for that time, the history counts as incomplete: stored audio is exported with a warning, and `explain` says that another version held.
- **Cost and limits:** A channel that was added after the backup stays unreadable. No fix exists: recordings have only ids, and every record of its name is gone.
- **Test:** `exports/rebuild-denies-later-recordings` in `testing/processes`. With `--new-channel` it is the expected failure of that limit.
