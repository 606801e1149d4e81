# A relay that answered only probes starved a fallback

**Found by** an independent review of the relay search.

**Symptom.** The line to the next site dropped datagrams above 1,000 bytes. Headsets took up to 21 s to reach a healthy third site.

**Cause.** The search preferred any relay that answered its small probes, however often its handshake timed out.

**Fix.** If probes show no queue, a relay whose handshake has not connected after 500 ms counts as dead. Headsets now take 1.1 to 1.5 s.

**Cost and limits.** A headset takes its dormant session at the next relay, so a fallback does not wait. One that has none yet spends up to 500 ms on each such relay, because a shorter timeout cannot tell it from two lost flights.

**Tests.** `failover::relays_that_answer_only_probes_do_not_keep_a_headset_from_the_last_one`.
