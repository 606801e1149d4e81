# A confirmed roster still cancelled held-back moves with no notice

**Found by** an independent test of [an earlier fix](edited-export-cancels-held-back-moves.md).

**Symptom.** `--confirm`, passed for another row, also cancelled the moves of unchanged rows. A row that changed only a site needed no confirmation.

**Cause.** Only the error named the moves, and any listed change counted as a change of channels.

**Fix.** The preview and the acknowledgement list them, and only a change of channels exempts a row. A schedule that already had 1,000
skipped lines got no more, and so needed no confirmation either; that limit is now per request.

**Cost and limits.** One optional field in each answer. The console shows the moves only in its confirmation dialog. An undo does not return them.

**Tests.** `roster_that_applies_at_once_supersedes_the_held_back_moves_of_its_users`, and
`superseded_move_is_listed_after_the_maximum_of_skipped_rows`.
