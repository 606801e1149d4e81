# An edited export cancelled every held-back move

**Found by** an independent test of [an earlier fix](superseded-held-back-move-wins.md), which caused it.

**Symptom.** A dispatcher exported the roster, edited one row and applied it. The preview showed one user, but all held-back moves of a
shift change were cancelled, and an undo did not return them.

**Cause.** Each listed user's row supersedes that user's moves, and an export lists everybody.

**Fix.** If a row that changes nothing would cancel an outstanding move, the roster needs confirmation, and the error lists the moves.

**Rejected.** Ignoring such rows: one can also mean that its user must stay, and the file does not say which.

**Cost and limits.** While moves are held back, an unconfirmed import that lists their users unchanged is refused. [A second fix](confirmed-roster-cancels-held-back-moves.md) added the preview.

**Test.** `roster_that_applies_at_once_supersedes_the_held_back_moves_of_its_users`.
