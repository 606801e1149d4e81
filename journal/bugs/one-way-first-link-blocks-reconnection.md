# A link that only sends blocked reconnection

**Found by** an independent test of devices and links.

**Symptom.** A headset on its second link stayed offline after its relay restarted.

**Cause.** Handshakes used both links, and the relay answered on the faster, broken one. The turn for a single link always chose the inactive link, which was that one.

**Fix.** [The relay search](fallback-stalls-on-dead-relay.md) probes on both links, and handshakes use the only link with replies. They avoid a link that is known to be lost. With no evidence, each link gets a turn alone.

**Cost and limits.** A handshake that started on both links, before there was any evidence, still takes 3 s to time out.

**Tests.** `failover::handshakes_use_only_the_link_on_which_a_relay_answers`.
