# A repeated roster was "in effect" too early

**Found by** an independent test of the clients. `roster apply --wait` exited with 5 for a site that was cut off. After an
unrelated change, the same command exited with 0. It also ignored `--expected-version`.

**Cause.** A roster that changes nothing returned the current version, whose effect `ctl` then awaited.

**Fix.** If a listed user's headset lags, it returns the newest change to a listed user that is not in effect,
as `lagging_version`. It also checks
`expected_version`.

**Failed attempt.** Returning that change as `version` gave a repeated key another result, which a review found.

**Cost.** Each check may replay the audit log, so it covers the eight newest of the listed users' last changes, and `--wait`
follows one.

**Test.** `testing/processes/cases/changes/unchanged-roster-reports-in-effect.py`, and
`test_a_roster_that_changes_nothing_checks_its_expected_version` in `crates/console/tests/test_roster_history.py`.
