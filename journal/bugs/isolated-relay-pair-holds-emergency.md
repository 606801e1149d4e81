# Two relays that reached only each other held an emergency

**Found by** an independent test of [the fix for an isolated relay](isolated-last-relay-holds-emergency.md).

**Symptom.** The headset could reach another site, but no dispatcher or console got its alert.

**Cause.** A relay reports isolation only if all of its trunks are down.

**Fix.** The headset also offers its alert to other sites while that is unlogged after 2 s.

**Cost and limits.** With no control majority, a sender makes a handshake with each other site every 5 s until the acknowledgement.

**Tests.** `emergencies/isolated-relay-pair-holds-emergency` in `testing/processes`.
