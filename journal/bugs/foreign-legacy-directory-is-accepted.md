# Another cluster's 0.1.0 directory is accepted

**Found by** a review of the [directory checks](../stored-integrity.md).

**Symptom.** A node of a cluster that 0.1.0 created starts on the 0.1.0 directory of another one, if node names and addresses are equal.

**Cause.** Such a directory has no cluster id.

**No fix exists in the node's inputs.** A 0.1.0 relay stores a format byte, a snapshot and deltas, with no signature and nothing derived
from a key. So two clusters that were given the same commands have equal relay directories, and the node must open its own for the
upgrade. A control directory adds hashes of tokens, but the node knows neither the tokens nor the inputs from which they were derived.
The tests show it: `foreign-legacy-directory-is-accepted` and `legacy-ca-has-no-name-constraints` install the same bytes under a new CA,
and one needs a refusal and the other a start. File times do not survive a copy, and waiting for peers would stop voice at a cut-off site.

**Limits.** A relay takes such routes as unverified, so the first signed ones of a current node replace them. The first start of a later
release writes the cluster id.

**Test.** The expected failure `nodes/foreign-legacy-directory-is-accepted`.
