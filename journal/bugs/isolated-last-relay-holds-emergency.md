# An isolated relay held an emergency, although the headset could reach another site

**Found by** an independent test of the core on real processes.

**Symptom.** The site's last relay had no path to any node. No dispatcher or console got the alert.

**Cause.** A headset stays on a working local relay, which keeps its crew together, and dialled no other site.

**Fix.** While its alert is open behind an isolated primary, it opens a short session to each other site every 5 s, as a discovery does. Those get the alert. The first two attempts never dialled: a discovery waited for the handshake with the dead relay, and then for the standby's backoff.

**Cost and limits.** The alert's voice still reaches only the isolated relay's headsets.

**Tests.** `emergencies/isolated-last-relay-holds-emergency` in `testing/processes`.
