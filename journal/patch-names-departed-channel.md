# A patch entry named a channel that had left

- **Found by:** an independent test of the console.
- **Symptom:** A channel left the patch while "Patch all" was open, and the entry still named it.
- **Cause:** The summary was computed before the confirmation, and leaving a patch is no conflict for its other channels.
- **Fix:** The summary is computed from the current routes at submission.
- **Cost:** None. A removal that the board has not yet received at submission is still missed.
- **Test:** `test_a_patch_contains_each_confirmed_channel` in `crates/console/tests/test_conflicts.py`. It waits until the board shows the removal.
