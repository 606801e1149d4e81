# A drained relay refused headsets that could not reach the other relay

**Found by** an independent test of [the fix for a drained last relay](drained-survivor-refuses-headsets.md), on real processes.

**Symptom.** One relay was drained, and the other lost its path to the headsets but kept its trunk. An emergency reached no one in 30 s.

**Cause.** The drained relay asked only whether a peer was healthy, not whether the headset reached it.

**Fix.** A headset that has found no relay 1.5 s after a refusal says so in `Attach`, and a drained relay accepts it.

**Cost and limits.** One optional field, which headsets of 0.2.0 do not send. Audio takes over 1.5 s to resume.

**Tests.** `emergencies/drained-relay-refuses-beside-unreachable-peer`.
