# The answer to a retried roster hid its skipped rows

**Found by** an independent test of the clients.

**Symptom.** `roster apply --skip-conflicts` was repeated with its key, and no longer named the user whom it had left.

**Cause.** A key's stored result has only the version, and clients showed the missing list as an empty one.

**Fix.** A retry plans the roster again on the routes before that version, [if its base is cached](roster-retry-times-out.md).

**Cost and limits.** A retry still omits the held-back moves that the roster cancelled, which their schedule lists, and the rows that a concurrent change superseded in a request without `base_version`. The API's description says so.

**Tests.** `changes/roster-retry-hides-skipped-rows` in `testing/processes`, which failed before.
