# Above 32 headsets, each planned departure sounded the alarm

- **Found by:** an independent test of voice on real processes.
- **Symptom:** Moving or powering off one idle member of 36 alarmed the other 35 until each acknowledged it.
- **Cause:** Without supervision records, each user who left the list of online members counted as lost.
- **Fix:** An absence is planned if the user is no longer a member, has no headset, or has announced a departure. That record is now sent
  above the limit too, and relays pass it to each listener unasked. A departure that cuts a burst, or removes the last other speaker of a
  channel in use, still alarms.
- **Failed attempts:** The first version judged a speaker's departure only when a report omitted a speaker who had been present, and missed
  a cut burst. It now also acts on the departure's record, and on a talker whose absence is reported before the change.
- **Cost:** About three small datagrams for each listener at a power-off. A listener who loses all of them gets the alarm.
- **Tests:** `crates/headset/tests/engine/supervision.rs`:
  `a_planned_departure_over_the_headset_limit_sounds_the_alarm_only_if_it_cuts_a_burst`,
  `removing_a_lost_member_over_the_headset_limit_ends_the_alarm`.

Speech that stops above the limit has [its own entry](cut-burst-unalarmed-in-large-channel.md).
