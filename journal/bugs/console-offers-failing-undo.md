# Undo was offered where it must fail

**Found by** an independent test of the console. After the first correction, it remained for the removal of a user with a badge,
and for a move that the dispatcher's next move had replaced.

**Cause.** The page guessed from the kind of change.

**Fix.** After each change, the page reads `undoable` from its audit record. After any later version, a colleague's too, it previews
each listed undo, newest first. Removing a user with a badge says that it is permanent.

**Cost.** A preview replays the audit log, so a page sends one at a time, and then waits 20 times its duration, or at least 250 ms.
With 30 entries, a button can therefore stay for several seconds; it then reports its conflict, and changes nothing.

**Test.** `test_removing_a_user_with_a_badge_is_permanent` and `test_a_move_that_the_next_one_replaces_has_no_undo` in
`crates/console/tests/test_selection.py`; `test_undo_is_withdrawn_after_a_colleague_changes_the_same_thing` in `test_conflicts.py`.
