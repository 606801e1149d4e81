# The undo of a patch's extension cut speech between its other channels

**Found by** an independent test of the operator's tools.

**Symptom.** Crane and Quay were patched, and Gate was added. Its undo ended a running burst from Crane in Quay: 51 of 253 frames played.

**Cause.** The inverse dissolved the whole patch and built the earlier one again. A new link carries only bursts that start after it.

**Fix.** From rules version 3, the inverse keeps the largest earlier patch, and removes only the other channels.

**Cost and limits.** The undo of a merge of two patches still builds the smaller one again, because no operation splits a patch. Keeping a link that one change removes and adds would alter how relays apply a delta, and those of 0.2.0 would reject its hash.

**Tests.** `the_undo_of_a_patch_extension_keeps_the_earlier_links` in `crates/control/src/state/tests.rs`, which also shows the cut under the earlier rules. The remainder is the expected failure `the_undo_of_a_merge_keeps_the_links_of_both_patches`.
