# Five more commands ignored a version precondition

**Found by** an independent test of the preceding fix. They applied with a stale version.

**Cause.** The check was by command group.

**Fix.** It also covers credentials, enrolment tokens, and scheduled batches and rosters.

**Test.** `testing/processes/cases/changes/ctl-ignores-precondition.py`.
