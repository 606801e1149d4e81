# Schedule moved a person whom the preview did not show

**Found by** an independent test of the console. A user was renamed after a roster's preview, and another was added under the
name. The scheduled roster moved the new one.

**Cause.** Only Apply now sent the preview's version.

**Fix.** Schedule sends it too. It is a conflict if a name or number in the roster no longer denotes what it did at that version.

**Cost.** Any rename of a listed user or channel since the preview needs a new preview.

**Test.** `test_a_previewed_roster_ignores_a_new_owner_of_the_name` in `crates/console/tests/test_roster_history.py`.
