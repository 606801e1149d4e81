# A node whose audit archive failed was healthy

**Found by** an independent test of the operator's tools. `ctl status` listed no problem.

**Cause.** Only the answering node's overdue archive reached the status.

**Fix.** Heartbeats carry the failure. The node is `degraded`, with the problem `archive_failing`.

**Test.** `testing/processes/cases/audit/failing-archive-not-in-status.py`.
