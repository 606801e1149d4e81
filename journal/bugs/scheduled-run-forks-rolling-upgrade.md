# A scheduled run forked the control group in a rolling upgrade

**Found by** an independent test of the upgrade from 0.2.0.

**Symptom.** An upgraded leader ran a schedule while a control node still ran 0.2.0. The two computed different routes. The outvoted one discarded its log; with the third node down, every change was refused. No change was seen to be lost.

**Cause.** The signed routes hold a digest of each request. A run had five fields that 0.2.0 drops, and the digest included them.

**Fix.** Before rules version 3, the digest omits them. The other commands' new fields were compared with 0.2.0: those of a change were already omitted, and the tester saw no fork in about 40 other commands.

**Tests.** `a_scheduled_run_in_a_mixed_group_has_the_digest_that_the_earlier_release_computes`, which failed before. The tester's three upgrades of real 0.2.0 nodes pass too.
