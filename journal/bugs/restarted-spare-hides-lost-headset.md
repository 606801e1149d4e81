# A restarted spare headset hid the lost one from a muted speaker

**Found by** an independent test of [the fix that caused it](second-headset-hides-lost-headset.md).

**Symptom.** A speaker was muted, or on another channel. A listener's worn headset was lost, and his spare restarted. The speaker returned with no alarm.

**Cause.** A new headset replaced the silent ones for each wearer who was no speaker at that moment.

**Fix.** It does so only for a wearer with no speak right.

**Tests.** `a_new_headset_does_not_hide_a_lost_one_from_a_muted_speaker`, which failed before.
