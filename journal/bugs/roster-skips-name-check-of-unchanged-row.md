# A row with another person's number passed if it changed nothing

**Found by** an independent test of the clients. A new worker's row had Anna's number and her present channel. It was scheduled
with no warning, and later moved her.

**Cause.** The preview listed only rows with operations, and the check read that list.

**Fix.** A row whose name does not match is always listed.

**Test.** `test_an_unchanged_row_with_another_persons_number_needs_confirmation` in `crates/console/tests/test_roster_history.py`.
