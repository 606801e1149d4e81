# A dispatcher's sign-out blocked an undo

**Found by** an independent test of the console.

**Symptom.** A channel was removed while a browser listened to it. After that dispatcher signed out, the undo was a conflict, and
the crew had to be joined again by hand.

**Cause.** A sign-out removes the browser user. The undo named that user, and any removal of a user counted as a conflict.

**Fix.** Each undo omits its operations on a browser user who has signed out, even if the account has signed in again. The control
node derives this before it proposes the change, so no log rule changes.

**Cost and limits.** The undo of a change to only that user remains a conflict.

**Tests.** `test_a_sign_out_does_not_block_the_undo_of_a_channels_removal` in `crates/console/tests/test_voice.py`.
`test_undoing_a_join_keeps_a_later_assignment` and `test_a_change_before_a_restore_has_no_undo` asserted that Undo is absent; they now first assert that it was present.
