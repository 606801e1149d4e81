# A restore to before an undone removal hid a renamed channel's speech

- **Found by:** An independent test of [the fix for undone removals](undone-removal-breaks-rename-history.md).
- **Symptom:** After a backup, a removal, its undo, a rename and a restore, the speech before the restore was "not recorded" under the present name.
- **Cause:** Only undos after the interval's start linked ids, but the restore returned to an earlier id.
- **Fix:** They are read from the backup of each later restore on.
- **Test:** `timeline/restore-breaks-undone-channel-history` in `testing/processes`.
