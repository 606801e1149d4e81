# A fallback waited for a stopped relay

**Found by** an independent test of voice under faults.

**Symptom.** With one relay of the next site stopped, half of the listeners had a gap of 2.5 s.

**Cause.** All line probes went to the first-ranked relay, for six rounds.

**Fix.** See [the relay search](fallback-stalls-on-dead-relay.md). The line sensor starts a new round when its relay changes.

**Cost and limits.** As there.

**Tests.** `failover::audio_resumes_within_1_s_through_the_only_running_relay`; 2,759 ms before.
