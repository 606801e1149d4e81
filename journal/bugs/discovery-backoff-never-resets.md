# Successful discoveries raised the retry interval of a failed one

**Found by** a review of the fix of [failed-site-discovery-misdirects-emergency](failed-site-discovery-misdirects-emergency.md).

**Symptom.** A headset that had run several discoveries, and then met a short outage of the local relays, stayed on a remote site for up to
300 s, not 6 s.

**Cause.** The interval doubled with each discovery, whatever its result.

**Fix.** It starts again after a discovery in which each site answered, and after a move to a nearer site.

**Cost and limits.** While another site stays down, each move to a site with a slow link repeats up to six handshakes with it.

**Tests.** `a_failed_discovery_is_repeated_soon_after_successful_ones` in `crates/headset/tests/engine/emergency_voice.rs`.
