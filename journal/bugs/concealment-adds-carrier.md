# The tone checker can report `unrecorded_audio` under heavy loss

- **Found by:** A load test of a [CA rotation on an overloaded host](../ca-rotation.md), in which 45% of the speech was late.
- **Symptom:** Two windows had a carrier of which the listener had played no frame.
- **Cause:** The harness alone can do this. With only the codec and the detector, four talkers on alternate carriers and 70% loss in runs of 60 ms, 4 of 6,000 windows have 2,600 Hz, beside a talker's 2,500 Hz. Eleven milder or single-talker settings gave none in 6,900 windows each. That run's history is gone, so it is the likely cause, not a proven one.
- **Open:** Both fixes were rejected unbuilt. Excusing a talker's neighbouring carriers, or a higher threshold, would hide real leaks. Moving the carrier changes the frames of every seeded fault test.
- **Test:** `concealment_adds_no_carrier` in `testing/harness/src/tone/tests.rs`, an expected failure.
