# A badge cost the edits or the undo of the user dialog

- **Found by:** an independent test of the console.
- **Symptom:** A duplicate badge discarded the other edits. Adding a user with a badge had no Undo.
- **Cause:** A duplicate badge has the code `conflict`, which reopened the dialog. Every badge change counted as permanent.
- **Fix:** A duplicate badge keeps the dialog, and an addition can be undone.
- **Cost:** The console recognizes a duplicate badge by its message, because the released error code must stay.
- **Test:** `test_a_duplicate_badge_keeps_the_other_edits` and `test_adding_a_user_with_a_badge_can_be_undone` in `crates/console/tests/test_conflicts.py`.
