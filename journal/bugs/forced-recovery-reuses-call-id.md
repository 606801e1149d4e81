# A forced recovery reused a lost call's id

**Found by** a tester's reading of the code. The next call got that id. Headsets answer and end calls by id, so a pending request
could act on it; no run with headsets showed that.

**Cause.** Call ids are counted, and the count rolled back.

**Fix.** From rules version 3, a forced recovery continues at a pseudorandom one of the 2^30 ids. It is a new kind of entry, so
stored ones replay as before.

**Test.** `forced_recovery_does_not_reuse_the_id_of_a_lost_call`.
