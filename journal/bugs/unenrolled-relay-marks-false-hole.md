# A relay that had not enrolled made every recording a hole

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After `ctl node add` at a new site, complete audio had a hole throughout, and a timeline omitted a link outage.
- **Cause:** That relay's absent records counted as missing.
- **Fix:** A relay that has never had a certificate is left out.
- **Cost and limits:** See `enrolment-adds-false-hole.md`.
- **Test:** `timeline/unenrolled-relay-marks-false-hole` in `testing/processes`.
