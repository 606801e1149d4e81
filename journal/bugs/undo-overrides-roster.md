# The undo of a join overrode a later roster

**Found by** an independent test of the console. A user on Crane joined Yard, and a roster then listed Yard alone. The undo of the
join left him in no channel.

**Cause.** A roster commits only its difference, `leave Crane`, so no later operation named the membership of Yard.

**Fix.** From rules version 3, a roster's audit record states whether it sets talk channels and listen channels. An undo conflicts
if such a roster later changed a user whose membership of that kind the undo would revert.

**Rejected.** Restating each kept membership as a join multiplies a roster's operations and conflicts. Treating any later `leave`
as a conflict refuses unrelated undos.

**Cost.** One optional field in the audit record. A row that changes nothing leaves no record, and so blocks no undo.

**Test.** `test_undoing_a_join_keeps_a_later_assignment` in `crates/console/tests/test_roster_history.py`, for applied and
scheduled rosters.
