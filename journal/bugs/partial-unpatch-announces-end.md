# "The patch has ended" sounded while the patch continued

**Found by** an independent test of the core. One of three channels left a patch. The other two crews heard `unpatched`, and still
heard each other.

**Cause.** The cue followed the end of any one link.

**Fix.** A channel that keeps a link gets `patched` again.

**Rejected.** With no cue, a talker would not learn that the audience has changed.

**Test.** `a_patch_that_loses_one_of_three_channels_is_announced_as_continuing` in `crates/headset/tests/engine/patches.rs`.
