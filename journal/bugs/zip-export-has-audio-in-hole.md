# A ZIP export had audio inside a hole

- **Found by:** An independent check of suspected bugs.
- **Symptom:** An unrecorded channel exported speech that was stored for its patch.
- **Cause:** Frames were filtered by the route, and not by whether the queried channel was recorded.
- **Fix:** Both conditions apply to each frame.
- **Test:** `an_unrecorded_channel_exports_no_audio_that_was_stored_for_its_patch` in `crates/quayvox/tests/headset/recording/history.rs`.
