# An undone channel removal hid a cut-off site's speech

**Found by** an independent test of the operator's tools. The export was silent, with no hole.

**Cause.** The undo gives the channel a new id, which the cut-off relay's routes lack.

**Fix.** Where a relay's routes lack the id, the channel of the same name is used.

**Test.** `exports/undone-removal-hides-partitioned-speech` in `testing/processes`.
