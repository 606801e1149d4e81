# A timeline omitted a mute by employee number, and each restore

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `ctl mute Anna 4711` was listed as "mute Anna". A restore that took a member out of the channel had no event.
- **Cause:** Operations were matched by name, but that one is stored as `Bo (4711)`. A restore has no audit record.
- **Fix:** A member's reference matches too. A restore is described by its administration record.
- **Cost and limits:** None.
- **Test:** `timeline/timeline-omits-route-change` in `testing/processes`, also with `--restore`.
