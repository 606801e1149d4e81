# An export over a slow line was silent, and listed no hole

- **Found by:** An independent test of the operator's tools.
- **Symptom:** `ctl recording export` wrote silence with `holes: []`.
- **Cause:** The report came from a timeline, which was fast enough, while the audio query timed out.
- **Fix:** An export is refused if an interrupted query leaves a site's speech missing. `ctl` reads a timeline before and after the audio, and reports the worse.
- **Cost and limits:** One more timeline for each export.
- **Test:** None in the suites: it needs a shaped line.
