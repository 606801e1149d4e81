# Faults of older headsets during an upgrade

**Found by** a review of the documented limits.

**Symptom.** A 0.1.0 member counts as lost on a safety-critical channel, and hears no emergency's voice. A call on a 0.2.0 headset ends when a
party's pooled device changes holder.

**Cause and fix.** The older program lacks the behaviour. No change to the servers was built, for these reasons:

| Fault | Reason |
| --- | --- |
| Counts as lost | 0.1.0 sends no supervision record, so a working speech path gives the same inputs as a broken one. Dropping the alarm would leave the broken one silent |
| No emergency voice | 0.1.0 plays only the channels of its view. A relay would have to invent view versions that no control node issued, and the gate compares those |
| The call ends | A sign-in or sign-out ends the holder's call in each 0.2.0 relay's copy of the routes, so its continuation needs a [new id](pooled-sign-in-ends-desk-call.md), which 0.2.0 does not follow |

**Cost and limits.** Each gives an alarm, a siren or a cue, and ends with the headset's upgrade.

**Tests.** Expected failures in `crates/headset/tests/engine/known_issues.rs`. They imitate the older program, which CI does not build:
`a_member_without_supervision_records_as_of_version_0_1_0_does_not_count_as_lost`,
`a_headset_without_alert_channels_as_of_version_0_1_0_hears_an_emergency` and `a_call_keeps_its_id_when_a_pooled_device_of_a_party_changes_holder`.
