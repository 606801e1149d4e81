# An emergency's offer to another site delayed the sender's fallback to it

**Found by** an independent test of the fix of [logged-emergency-stays-at-site](logged-emergency-stays-at-site.md), which made it likelier.

**Symptom.** Both local relays crashed just after the offer. The sender's gap was 1.2 to 2.1 s, and her crew's 0.7 s.

**Cause.** The offer's session was still live, so she dialled no other. It predated the silence, so it became the primary only after eight missed pings.

**Fix.** None is applied. Letting the session of a discovery replace a silent primary, once it has answered during that silence, gave gaps of 0.6 to 0.8 s.
A review found that one remote pong at the end of a Wi-Fi outage could then cause a false fallback. Requiring two missed pings gave 0.6 to 1.0 s, but changes
failover timing, and no independent test could follow.

**Cost and limits.** About 1 s more, for the sender of an open emergency whose site loses both relays within 1.5 s after an offer.

**Tests.** `an_offer_to_another_site_does_not_delay_the_fallback_to_it` is an expected failure in `crates/headset/tests/engine/emergency_voice.rs`.
