# A rebuilt cluster checked old timelines against the wrong site

- **Found by:** Reading the site check of recordings.
- **Symptom:** The new cluster listed its sites in another order. For an interval before the restore, a dispatcher was refused their own site's timeline, and got that of another site's removed channel. It had route changes, but no audio.
- **Cause:** The backup's audit log has its own cluster's site ids.
- **Fix:** The sites of versions before such a restore are matched by name.
- **Cost and limits:** If that name no longer exists, only an account with no site limit gets the timeline.
- **Test:** `timeline/foreign-restore-swaps-timeline-sites` in `testing/processes`.
