# A spare headset hid the loss of the worn one at a handover

**Found by** an independent test of [the fix that caused it](replaced-headset-alarms-at-handover.md).

**Symptom.** A listener's worn headset was lost while his spare ran, or returned. After a handover, another listener had no alarm for it.

**Cause.** Any headset of the user counted as the replacement of a silent one.

**Fix.** Only the first record of a headset that has no entry drops the user's silent ones.

**Cost and limits.** A headset that dies after its replacement was switched on alarms at a later handover, as it does at once for a speaker.

**Tests.** `a_spare_headset_does_not_hide_a_listeners_lost_one_from_a_new_speaker`, which failed before.
