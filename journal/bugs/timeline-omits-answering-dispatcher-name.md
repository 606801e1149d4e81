# A timeline called the answering dispatcher "user 3"

- **Found by:** An independent test of the clients.
- **Symptom:** A dispatcher turned voice on to answer an emergency. Her burst and receipt had no name.
- **Cause:** Names came only from the snapshots at changes of the channel, and her browser's user was newer.
- **Fix:** An unknown user is also looked up at the end of that epoch.
- **Cost and limits:** One snapshot is rebuilt for each such name. A non-member who was both added and removed within the epoch keeps a number.
- **Test:** `a_user_who_was_added_after_the_last_change_of_the_channel_is_named` in `crates/control-server/src/recordings/tests.rs`.
