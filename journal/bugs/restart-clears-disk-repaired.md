# `disk_repaired` was missing although a damaged file was set aside

**Found by** the independent check of the promises, once.

**Symptom.** A relay had a `.damaged` file, and the status did not report it.

**Cause.** Reading gave two, and it is not known which applied to that run. Only the process that found the damage reported it, so any
restart cleared the problem; this repeats on real processes. A relay also sent its status before its health, so it was briefly reachable
with its previous process's health.

**Fix.** A relay or control node that starts beside such files reports them once it is current. The health now precedes the status.

**Cost and limits.** The warning stays until the files are removed and the node restarts.

**Tests.** `a_repaired_disk_is_still_reported_after_a_restart`. The order of the two messages has none.
