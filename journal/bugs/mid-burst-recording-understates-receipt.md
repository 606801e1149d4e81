# Turning recording on during a burst gave a false partial receipt

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A listener who had played all 202 frames "played 52 of 202".
- **Cause:** Headsets count only while the channel has receipts, but a burst's length includes its earlier frames.
- **Fix:** If the talker's own receipt and the relays both omit frames, a count is stated as "at least".
- **Cost and limits:** The count reads as exact until the talker's receipt has arrived.
- **Test:** `timeline/mid-burst-recording-understates-receipt` in `testing/processes`.
