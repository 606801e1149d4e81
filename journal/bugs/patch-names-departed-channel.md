# A patch entry named a channel that had left

- **Found by:** an independent test of the console.
- **Symptom:** A channel left the patch while "Patch all" was open, and the entry still named it.
- **Cause:** The summary was computed before the confirmation, and leaving a patch is no conflict for its other channels.
- **Fix:** The operation names every confirmed channel. From rules version 3, it is a conflict if one of them has left a patch
  after `base_version`.
- **Failed attempt:** Computing the summary at submission missed a removal that the board had not yet received.
- **Test:** `test_a_patch_contains_each_confirmed_channel` in `crates/console/tests/test_conflicts.py`. It removes the channel while the request is in flight.
