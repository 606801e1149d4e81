# A forced recovery hid the speech since the last change

- **Found by:** Following a lead of an independent test of the operator's tools.
- **Symptom:** After a `ctl recover --confirm` that lost changes, the speech under them was "not recorded", with no warning. After one that lost nothing, `explain` said that its version "had not reached" the relays before it existed.
- **Cause:** The recovery's removal of the lost nodes is requested with the time of the previous change. That time was then read under the new lineage, which no stored burst has.
- **Fix:** A recovery's own change counts from its commit. With no time of commit, as under 0.2.0, the first of a lineage is undated.
- **Cost and limits:** Exports of that time warn that the audit log may lack changes.
- **Test:** `exports/forced-recovery-hides-speech` in `testing/processes`, also with `--lossy`.
