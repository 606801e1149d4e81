# After an undone removal and a rename, earlier speech was "not recorded"

- **Found by:** An independent test of the operator's tools.
- **Symptom:** An export by the channel's present name omitted the speech before its removal, with no warning. Either step alone was followed.
- **Cause:** A query follows a name or an id. The undo changes the id, and the rename the name.
- **Fix:** If the channel is missing at some time, the undos in the audit log link its ids.
- **Cost and limits:** Such a query reads the audit log from its start on, and rebuilds two snapshots for each undo that adds a channel.
- **Test:** `a_channel_is_followed_through_renames_and_an_undone_removal` in `crates/quayvox/tests/headset/recording/history.rs`.
