# The undo of a patch's extension cut speech between its other channels

**Found by** an independent test of the operator's tools.

**Symptom.** Crane and Quay were patched, and Gate was added. Its undo ended a running burst from Crane in Quay: 51 of 253 frames played.

**Cause.** The inverse dissolved the whole patch and built the earlier one again. A new link carries only bursts that start after it.

**Fix.** From rules version 3, the inverse keeps the largest earlier patch, and removes only the other channels.

From rules version 4, `remove_patch` can take `companions` along, so the undo of a merge splits the patch and keeps the links of both parts.

**Cost and limits.** Keeping a link that one change removes and adds would need no new field, but would alter how relays apply an existing delta. A merge that was made during a rolling upgrade keeps its earlier inverse.

**Tests.** `the_undo_of_a_patch_extension_keeps_the_earlier_links` and `the_undo_of_a_merge_keeps_the_links_of_both_patches` in `crates/control/src/state/tests.rs`, which also show the cut under the earlier rules.
