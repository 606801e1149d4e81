# `ctl audit --administration` stopped at 100 records with no hint

**Found by** an independent test of the audit log. It exited with 0.

**Cause.** The endpoint returns a plain list.

**Fix.** `ctl` says on standard error when the list has reached `--limit`.

**Test.** `testing/processes/cases/audit/administration-log-truncated-silently.py`.
