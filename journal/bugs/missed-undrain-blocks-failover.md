# A headset that missed an undrain did not dial that relay

**Found by** an independent test of devices and links.

**Symptom.** 15 s of silence after a 2 s outage.

**Cause.** Relays that the headset's topology marked as draining were never dialled.

**Fix.** [The relay search](fallback-stalls-on-dead-relay.md) probes them too, and dials one that answers.

**Cost and limits.** A relay that still drains refuses one handshake per search.

**Tests.** `failover::a_headset_that_missed_an_undrain_finds_that_relay_within_1_s`.
