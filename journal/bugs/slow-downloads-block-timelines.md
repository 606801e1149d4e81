# Slow downloads blocked timelines

- **Found by:** An independent check of suspected bugs.
- **Symptom:** With four slow exports, a timeline got no answer in 40 s.
- **Cause:** Both shared four slots, with no timeout.
- **Fix:** Exports have their own four slots. A fifth is refused after 5 s, with the cause.
- **Cost and limits:** A node can hold eight results at once.
- **Test:** `slow_downloads_block_no_timeline` in `crates/quayvox/tests/headset/recording.rs`.
