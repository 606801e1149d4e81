# Editing a namesake stored the number in the name

**Found by** an independent test of the console.

**Symptom.** Correcting `Jan Berg (81)` to `Jan Bergh (81)` stored the suffix as part of the name.

**Cause.** The Name field held the board's name, which has the employee number while two people share a name. The control node
ignores that suffix only if the name is unchanged.

**Fix.** The field omits the suffix while the user has a namesake.

**Cost and limits.** A name that already has a stored suffix shows it, so that it can be corrected.

**Tests.** `test_renaming_a_namesake_does_not_store_the_number_in_the_name` in `crates/console/tests/test_shift.py`.
