# An open emergency was attributed to another user after a foreign restore

- **Found by:** An independent test of [the fix for intervals around such a restore](export-spans-foreign-restore.md).
- **Symptom:** The timeline listed it twice, once under the user who has its sender's id in the backup. `explain` gave that user an emergency.
- **Cause:** The id was resolved in the restored routes.
- **Fix:** A timeline finds the sender of an emergency from before such a restore by name. `explain` gives it no route after the restore.
- **Cost and limits:** If the sender has another name in the restored routes, only `ctl alert list` shows it.
- **Test:** `timeline/foreign-restore-misattributes-emergency` in `testing/processes`.
