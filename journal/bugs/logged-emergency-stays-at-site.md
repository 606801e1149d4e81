# A logged emergency was not offered to other sites

**Found by** an independent test of the core.

**Symptom.** The control majority was at the sender's cut-off site, and the only dispatcher at another, which the headset reached. She got no siren.

**Cause.** The fix of [isolated-relay-pair-holds-emergency](isolated-relay-pair-holds-emergency.md) took a logged alert for a delivered one.

**Fix.** An alert that is still open after 12 s, when its open microphone has closed, is offered to the other sites too.

**Cost and limits.** That dispatcher's siren is 12 s late. The sender of any such alert makes a handshake with each other site, at intervals that grow
to 60 s.

**Tests.** `emergencies/logged-emergency-stays-at-site` in `testing/processes`.
