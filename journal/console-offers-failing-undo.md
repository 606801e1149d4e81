# Undo was offered where it must fail

**Found by** an independent test of the console. After the first correction, it remained for the removal of a user with a badge,
and for a move that the dispatcher's next move had replaced.

**Cause.** The page guessed from the kind of change.

**Fix.** After each change, the page reads `undoable` from its audit record, and previews the undo of its previous change to the
same user. Removing a user with a badge says that it is permanent.

**Rejected.** Previewing every listed undo after each colleague's change would replay the audit log many times a second. Such an
undo reports its conflict, and changes nothing.

**Test.** `test_removing_a_user_with_a_badge_is_permanent` and `test_a_move_that_the_next_one_replaces_has_no_undo` in
`crates/console/tests/test_selection.py`.
