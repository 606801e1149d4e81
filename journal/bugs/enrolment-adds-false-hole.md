# A relay's enrolment added a hole to earlier recordings

- **Found by:** An independent test of the fixes to recorders.
- **Symptom:** An interval between a relay's addition and its enrolment was whole until it enrolled.
- **Cause:** Only the present set of unenrolled nodes was known.
- **Fix:** The certificate record of a node's first enrolment has its time. The relay is left out of each interval that ends before that.
- **Cost and limits:** One optional field, which a retried enrolment or a 0.2.0 control node drops. An interval that spans the enrolment has the hole until the relay's start.
- **Test:** `timeline/enrolment-adds-false-hole` in `testing/processes`.
