# A foreign restore hid the earlier emergency of a renamed sender

- **Found by:** An independent test of [the fix for misattributed emergencies](foreign-restore-misattributes-emergency.md), which caused it.
- **Symptom:** A timeline from before the restore omitted an open emergency whose sender had been renamed since the press.
- **Cause:** The sender was looked up only by the name at the press.
- **Fix:** If no user has that name, an interval that ends before the restore uses the id.
- **Test:** `timeline/foreign-restore-hides-emergency` in `testing/processes`.
