# A returning relay gave an emergency to the sender's previous crew

**Found by** an independent test of [an earlier fix](former-crew-loses-emergency-voice.md), on real processes. Version 0.2.0 has it too.

**Symptom.** A relay was paused or cut off while a user moved and then raised an emergency. On its return, her previous crew got the siren and her open microphone.

**Cause.** It had the alert before the move, and derived the crew from its outdated routes. Recipients are never removed.

**Fix.** If a peer or a headset has shown a newer revision when an alert arrives, the relay derives the crew once it has that revision, or after 0.5 s.

**Cost and limits.** On a relay that lags, the crew's siren and voice wait for its catch-up, at most 0.75 s. The sender and the dispatchers never wait. A relay that knows of
no newer revision, or cannot get it in that time, still alerts the crew of its own routes, since an emergency must not be lost.

**Tests.** `emergencies/returning-standby-alerts-former-crew`. The remainder is the expected failure `emergencies/isolated-relay-alerts-former-crew`.
