# A handover alarmed for a listener's dead, replaced headset

**Found by** an independent test of [the fix that caused it](new-speaker-misses-lost-listener.md).

**Symptom.** A listener's headset died, and he signed in on a pooled device. When he or the driver got the speak right, the driver alarmed for him.

**Cause.** Listeners now kept the dead headset's entry, and made it a speaker with its user.

**Fix.** The first record of a user's new headset drops the silent entries that this headset does not supervise. Dropping them at any return of the user [hid real losses](second-headset-hides-lost-headset.md).

**Tests.** `alarms/replaced-headset-alarms-at-handover` in `testing/processes`, which failed before, also with `--case driver`.
