# A late commit was explained as in force from its request

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** `explain` said "muted" of speech that was heard 12 s before the mute committed.
- **Cause:** An audit record has only the time of its request.
- **Fix:** `explain` uses the revision that the users' relays recorded as applied, and names each relay that lagged. Timelines use the same records.
- **Other attempts:** A first test paused the followers, and passed without the fix. The test now pauses the relays. Redating at commit was rejected unbuilt: replicas would differ.
- **Cost and limits:** It needs recorders. The audit log has [a later fix](audit-record-precedes-commit.md).
- **Test:** `a_mute_explains_nothing_before_the_relays_have_applied_it` in `crates/quayvox/tests/headset/recording/history.rs`.
