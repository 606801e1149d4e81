# `explain` omitted that a pooled device was off or locked

- **Found by:** An independent test of the clients.
- **Symptom:** Its holder heard nothing, and the answer was only "routed" and "signed in".
- **Cause:** An offline user was described only if they had a personal headset, and nothing stored a lock.
- **Fix:** The present answer reads the device's session. Relays state the lock in their presence records, for a past time.
- **Cost and limits:** One optional field. Records that pass a 0.2.0 relay or recorder have no lock.
- **Test:** `timeline/explain-omits-unusable-pooled-device` in `testing/processes`.
