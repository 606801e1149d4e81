# A move after a conflict left a user in two crews

- **Found by:** an independent test of the console.
- **Symptom:** A colleague moved a user who also listened to Evacuation. The reopened Move dialog joined a second crew.
- **Cause:** Only the evacuation membership stayed selected, and `planMove` looked for a crew in the selection alone.
- **Fix:** `hasCrew` reads all channels of the user. A user who has lost a selected membership is not selected again.
- **Cost:** The dispatcher must select that user again.
- **Test:** `test_a_move_after_a_conflict_leaves_one_crew` in `crates/console/tests/test_conflicts.py`.
