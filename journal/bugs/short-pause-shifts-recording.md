# A short pause shifted a recording, and a clock step looked like a pause

- **Found by:** Independent tests of the fixes in `paused-talker-shifts-recording.md` and `clock-step-splits-recorded-burst.md`.
- **Symptom:** Speech after a pause of 0.2 s was exported 0.2 s early. A step of the cluster's time was listed as "the headset captured nothing".
- **Cause:** Readers inferred pauses from stored times, which also have each relay's clock offset.
- **Fix:** A relay that saw a burst's start states each run's delay on its monotonic clock. Readers place a pause of 0.1 s or more by that, ignore a difference of up to 2 s between relays' offsets, and name a larger one as a step of the clock.
- **Cost and limits:** An optional field of about 2 bytes a run; a relay encodes each batch with speech twice. Under 0.1 s, a pause is not told from the error of a capture time. A relay that joins a burst later, or runs 0.2.0, states no delay, so the earlier rules apply to its runs.
- **Not fixable:** A forward step of over 2 s within a burst still exports as marked silence. An export's axis is the cluster's time, which the audit log and other talkers share. If 20 s of speech span 30 s of that axis, it either has a gap or is 10 s away from the speech that answers it, for as long as its microphone stays open. `exports/large-clock-step-adds-pause` remains an expected failure.
- **Tests:** `exports/short-pause-shifts-recording` in `testing/processes`, an expected failure before; `a_measured_delay_tells_a_short_pause_from_a_difference_between_clocks` in `crates/evidence/tests/evidence.rs`.
