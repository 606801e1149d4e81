# Recordings around the restore of another cluster's backup were a hole

- **Found by:** An independent test of [the fix for foreign restores](foreign-restore-exports-other-channel.md).
- **Symptom:** An interval that spanned such a restore lacked the speech before it. After a later restore of an own backup, the speech between the two was a hole.
- **Cause:** A query used one audit log, and the second restore kept none.
- **Fix:** A query is split at each replacement of the log, and the parts' timelines and audio are joined. A restore also keeps the replaced log if that and the backup's stem from different clusters.
- **Other attempts:** Rejected unbuilt: one history with the epochs of both logs, because presence and alarms carry user ids but no lineage. Keeping the log at each restore of a backup that is no ancestor: after a rollback, the backup's log is the better one.
- **Cost and limits:** One query to the recorders for each part. It changes rules version 3, which is unreleased. More logs share the 32 MiB.
- **Test:** `exports/export-spans-foreign-restore` in `testing/processes`.
