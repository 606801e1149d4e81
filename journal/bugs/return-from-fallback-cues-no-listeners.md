# A return to a restarted relay gave a false `no_listeners`

**Found by** an independent test of the core.

**Symptom.** A talker heard the cue in mid-burst, while her listener at another site played her speech.

**Cause.** The relay took a site whose presence had not arrived for an empty one.

**Fix.** For 1 s after its first session, a relay withholds the reports that such a site could change.

**Cost and limits.** If that site is down, those reports come up to 1.25 s later, once for each start of the relay.

**Tests.** `a_return_to_a_restarted_relay_gives_no_cue_for_a_listener_at_another_site` in `crates/headset/tests/engine/safety.rs`.
