# Speech through a drained last relay lies inside a hole

- **Found by:** An independent test of the fix that lets a drained relay serve as the last one.
- **Symptom:** The export has the whole burst, within "The recording lacks any speech from" its site.
- **Cause:** A draining relay's records do not stand in for its partner's.
- **Open:** No fix was tried. A dead partner leaves the same records as one that is cut off and serves other headsets alone, so removing the hole would hide lost speech. `a_drained_relay_does_not_stand_in_for_its_missing_partner` asserts that.
- **Test:** `evidence/drained-survivor-marks-false-hole` in `testing/processes`, an expected failure.
