# Recovery polls slowed the next election

**Found** by the simulator: random seed 7117006 refused changes for 11 s after its last fault.

**Cause.** The election timer slows down, up to eightfold, with each failed election, and counted each term as one. Every reboot's polls raise the term, so the only node that could campaign waited longest.

**Fix.** It counts only terms in which the node voted.

**Test.** `terms_that_polls_raised_do_not_slow_the_election`.
