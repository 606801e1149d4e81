# Speech at a lagging site was exported as silence

- **Found by:** An independent test of recordings and receipts.
- **Symptom:** Recording was turned on while a site was cut off. Its speech was silence, with no hole.
- **Cause:** The audit log said what was recorded, and coverage did not say which routes the relay had.
- **Fix:** Each batch states the applied revision. Where that had recording off, there is a hole. Where it had an earlier patch, lineage or recording, the stored speech of that relay's talkers is exported.
- **Other attempts:** Rejected unbuilt: splitting coverage at each revision, which separates presence from its checkpoint.
- **Cost and limits:** About 25 bytes for each batch, and a second query if the earlier routes name other users. A lag under 0.5 s is not marked. Older coverage reads as before.
- **Test:** `crates/control-server/src/recordings/tests.rs`.
