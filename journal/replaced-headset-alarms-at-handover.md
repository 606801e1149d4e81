# A handover alarmed for a listener's dead, replaced headset

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** A listener's headset died, and he signed in on a pooled device. When he or the driver got the speak right, the driver alarmed for him.

**Cause.** Listeners now kept the dead headset's entry, and made it a speaker with its user.

**Fix.** A user's return drops the silent entries that this headset does not supervise, and a present user's entry does not become a speaker.

**Tests.** `clients/replaced-headset-alarms-at-handover` in `testing/processes`, which failed before, also with `--case driver`.
