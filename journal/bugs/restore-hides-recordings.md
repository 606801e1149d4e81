# A restore hid the recordings of newer channels

- **Found by:** An independent check of suspected bugs.
- **Symptom:** An export failed with "the audit log has no channel".
- **Cause:** The restore replaced the audit log with the backup's.
- **Fix:** A restore of an ancestor keeps the running log. Timelines and `explain` treat the restore as one more change, at the time of its administration record.
- **Other attempts:** Rejected unbuilt: storing names in the recordings, which gives neither members nor patches.
- **Cost and limits:** The audit log lists the changes that a restore undid. Records that an earlier release discarded stay lost.
- **Test:** `a_restore_hides_no_recording_of_a_channel_that_its_backup_lacks` in `crates/quayvox/tests/headset/recording/history.rs`.
