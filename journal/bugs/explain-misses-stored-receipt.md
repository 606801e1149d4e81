# `explain` missed stored receipts

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** "There is no receipt" for speech in a third person's emergency, or just before a move.
- **Cause:** It queried only the talker's channels at one instant.
- **Fix:** It queries each channel of the talker within 30 s, and each emergency that was open. It denies a burst only if every site's records were read.
- **Cost and limits:** It replays one minute of the audit log.
- **Test:** `a_receipt_is_found_after_both_users_have_left_its_channel` in `crates/quayvox/tests/headset/recording/history.rs`.
