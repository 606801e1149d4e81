# The status was clean before a new recorder had copied anything

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A script replaced both recorders, each once the status was clean. Every earlier recording was lost.
- **Cause:** A backfill was reported only from its first page, or after 15 s.
- **Fix:** A new `data_dir` with a partner and a sending relay is reported from the recorder's start.
- **Cost and limits:** A new cluster's recorders show `node_recovering` for their first seconds.
- **Test:** `recorders/status-clean-before-backfill` in `testing/processes`.
