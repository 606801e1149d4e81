# A step of the cluster's time inserted silence into a burst

- **Found by:** An independent test of the fixes to recordings. The release did not have this bug.
- **Symptom:** Control clocks differed by 0.8 s, and one control node restarted. A continuous burst was exported with 0.8 s of silence and a hole.
- **Cause:** The recorders' median moved and the relays followed. A reader takes a forward step of 0.3 s within a burst for a pause of the talker.
- **Fix:** A relay dates a whole burst by the offset of its first run. A step of up to 2 s applies from the next burst.
- **Other attempts:** Rejected unbuilt: slewing, whose sum still looks like a pause; waiting for silence, which a busy relay may never have; a higher threshold for pauses, which hides real ones.
- **Cost and limits:** A relay decodes each batch once. A step above 2 s corrects a wrong time, so it applies at once and still shows as a pause. Two relays learn of a step up to 1 s apart; by reading, a burst that starts in between, or changes relays after the step, can still get a false pause.
- **Test:** `a_small_clock_step_applies_from_the_next_burst` in `crates/relay/src/recording/feed.rs`.
