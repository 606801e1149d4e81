# The administration log omitted a change of sites

**Found by** an independent test of the console. Limiting a dispatcher to another site was logged as "set account with role
Dispatcher".

**Cause.** The summary had only the name and the role.

**Fix.** From rules version 3, the summary ends with the sites whenever an account's limit changes, or an account or token is
created with one.

**Test.** `test_the_administration_log_names_a_change_of_sites` in `crates/console/tests/test_access.py`.
