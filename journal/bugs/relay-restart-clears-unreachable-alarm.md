# A relay's restart during a partition ended the partition alarm

**Found by** an independent test of the core.

**Symptom.** The alarm stopped when the headset returned to the restarted relay, although the other site was still cut off.

**Cause.** That relay had never received the other site's presence, so it reported no partition.

**Fix.** Reports name the partitioned sites, and those whose presence is unknown. A headset keeps a site as partitioned while its
primary does not know it.

**Cost and limits.** If the cut-off members leave the channel meanwhile, the alarm can last until it is acknowledged or the line
returns. A headset that restarts too has no alarm.

**Tests.** `the_unreachable_alarm_outlasts_a_restart_of_the_relays_but_not_the_partition` in
`crates/headset/tests/engine/safety.rs`.
