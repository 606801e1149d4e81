# A dispatcher behind an isolated relay took newer routes, and stopped hearing her site

**Found by** an independent test of the fix of [isolated-dispatcher-misses-emergency](isolated-dispatcher-misses-emergency.md), which caused it.

**Symptom.** Ben, on her relay, was moved between two of her channels. She then heard none of his speech, and neither had a cue.

**Cause.** Her poll of the other site also delivered its view, while Ben stayed on the old version.

**Fix.** The session of a discovery gets no view until it becomes the primary.

**Cost and limits.** After a move to a nearer site, its newer view comes one round trip later. A relay of 0.2.0 still sends it at once.

**Tests.** `failover/isolated-dispatcher-loses-local-voice` in `testing/processes`.
