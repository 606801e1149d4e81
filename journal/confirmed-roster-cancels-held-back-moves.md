# A confirmed roster still cancelled held-back moves with no notice

**Found by** an independent test of [an earlier fix](edited-export-cancels-held-back-moves.md).

**Symptom.** `--confirm`, passed for another row, also cancelled the moves of unchanged rows. A row that changed only a site needed no confirmation.

**Cause.** Only the error named the moves, and any listed change counted as a change of channels.

**Fix.** The preview and the acknowledgement list them, and only a change of channels exempts a row.

**Cost and limits.** One optional field in each answer. The console shows the moves only in its confirmation dialog. An undo does not return them.

**Test.** `roster_that_applies_at_once_supersedes_the_held_back_moves_of_its_users`.
