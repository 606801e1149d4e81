# A drained relay hid a hole

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With one relay drained, the other's missing records were silence.
- **Cause:** The drained relay counted as holding the second copy.
- **Fix:** A site's holes are also computed without its draining relays.
- **Cost and limits:** A partner that has no headsets for another reason still counts, and gives only the warning.
- **Test:** `a_drained_relay_does_not_stand_in_for_its_missing_partner` in `crates/quayvox/tests/headset/recording.rs`.
