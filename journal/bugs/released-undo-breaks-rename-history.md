# A removal that 0.2.0 undid still broke a channel's history

- **Found by:** An independent test of [the fix for undone removals](undone-removal-breaks-rename-history.md).
- **Symptom:** After the upgrade, earlier speech was not found under the channel's present name.
- **Cause:** 0.2.0 does not mark an undo in the audit log.
- **Fix:** Open. Counting a change that equals a removal's stored inverse as its undo [merged separate channels](reused-channel-name-exports-other-channel.md), and was withdrawn. The speech is found under the channel's former name.
- **Test:** The expected failure `a_channel_is_followed_through_an_undo_that_has_no_mark` in `crates/control-server/src/recordings/tests.rs`.
