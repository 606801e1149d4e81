# A restore that reverted a rename hid stored speech

- **Found by:** An independent test of the fixes to recordings. The release did not have this bug.
- **Symptom:** Crane was renamed to Quay, and a restore reverted the name. Its export had silence for the speech in between, labelled as not recorded.
- **Cause:** A restore now keeps the audit log, but a channel id was followed only within one lineage.
- **Fix:** An id is followed across the lineages that restores connect, because a restore keeps the ids of its backup and reuses none.
- **Other attempts:** Rejected unbuilt: ignoring the lineage, because a forced recovery can reuse an id.
- **Cost and limits:** None known.
- **Test:** `a_channel_is_followed_through_a_restore_that_reverts_its_name` in `crates/quayvox/tests/headset/recording/history.rs`.
