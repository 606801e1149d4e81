# A site's dispatcher could not mute a lent worker

- **Found by:** an independent test of rights and rosters.
- **Symptom:** If a user of North could speak in a channel of South, the dispatchers of both sites were refused a mute
  or a rename.
- **Cause:** A mute is copied into the speaker entry of each channel, which counted as a change to that channel.
- **Fix:** That of [namesake-at-other-site-fails-schedule](namesake-at-other-site-fails-schedule.md).
- **Cost:** None.
- **Test:** `site_limit_ignores_side_effects_on_namesakes_and_speaker_entries` in `crates/control/src/state/changes.rs`.
