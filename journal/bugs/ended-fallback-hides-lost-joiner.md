# After a fallback had ended, another site missed a lift's lost joiner

**Found by** an independent test of the member alarm's fixes.

**Symptom.** A user returned from another site's relay, and the line was cut for 1 s. 5 s later the user lost Wi-Fi and joined a lift. That site's members got no alarm.

**Cause.** A report of a loss counted as outdated for 60 s after any close that preceded the reporter's outage.

**Fix.** It is outdated only during that outage and for 3 s after it, when queued reports arrive.

**Cost and limits.** A queued report that takes longer gives a false alarm at a join. `relay-outage-alarms-later-joiner` passed 8 of 8 runs.

**Tests.** `alarms/ended-fallback-hides-lost-joiner`.
