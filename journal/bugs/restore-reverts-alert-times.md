# A restore reverted an emergency's corrected time

**Found by** a tester's reading of the code. The backup's time returned.

**Cause.** Of two records of an alert, the first keeps its times, and the backup's came first.

**Fix.** From rules version 3, the running one does.

**Test.** `restore_keeps_the_corrected_time_of_an_emergency`.
