# A dispatcher behind an isolated relay got no emergency, and her acknowledgement ended none

**Found by** an independent test of the core, under random partitions.

**Symptom.** Her site's last relay had no path to any node, and her headset reached another site. She got no siren and no cue. Her
acknowledgement of an earlier emergency did not reach its sender.

**Cause.** Only a [sender](isolated-last-relay-holds-emergency.md) dialled other sites from behind an isolated relay.

**Fix.** A dispatcher's headset does so too, every 5 s. Each short session gets the open alerts, and her acknowledgements.

**Cost and limits.** One handshake with each other site every 5 s, for each such dispatcher. No voice passes. Two relays that reach only each other
report no isolation; the [sender's offer](logged-emergency-stays-at-site.md) then brings the siren after 12 s, and takes the acknowledgement back.

**Tests.** `emergencies/isolated-dispatcher-misses-emergency` in `testing/processes`.
`a_dispatcher_at_a_cut_off_site_returns_to_its_restarted_relay_as_soon_as_others` in `crates/headset/tests/engine/emergency_voice.rs` guards against
a handshake backoff.
