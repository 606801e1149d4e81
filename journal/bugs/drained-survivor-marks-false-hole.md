# Speech through a drained last relay lay inside a hole

- **Found by:** An independent test of the fix that lets a drained relay serve as the last one.
- **Symptom:** The export had the whole burst, within "The recording lacks any speech from" its site.
- **Cause:** A draining relay's records never stood in for its partner's.
- **Fix:** They do while relays with records hear each user who may speak in the channel or its patch. Otherwise the hole stays, and says that it lacks only speech "that did not pass a drained relay".
- **Cost and limits:** One member who is switched off keeps that hole. No fix exists for this: a dead partner leaves the same records as one that is cut off and serves that member alone. A user counts as heard if any of their headsets is.
- **Tests:** `a_drained_relay_stands_in_for_its_partner_only_while_it_hears_each_talker` in `crates/control-server/src/recordings/tests.rs`; `exports/drained-survivor-marks-false-hole` in `testing/processes`, an expected failure before.
