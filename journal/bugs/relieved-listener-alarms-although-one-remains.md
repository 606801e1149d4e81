# A relieved listener was alarmed if the remaining one had no microphone

- **Found by:** an independent test of the supervision fixes, on real processes. No release had the bug.
- **Symptom:** A listener who left during a burst got the member alarm, although a listen-only member with a lost microphone heard it.
- **Cause:** Only `online_members` counted as remaining listeners, and `faulty_members` does not say which device has failed.
- **Fix:** `Reachability::hearing_faulty_members` names those whose earpiece works, and they count too.
- **Failed attempts:** None.
- **Cost:** One optional field.
- **Browsers:** At first none counted. One that has selected the channel now does. Any other is not supervised, so nobody would be warned
  if it failed. See `crates/headset/src/safety/supervision/tests.rs`.
- **Test:** `crates/headset/tests/engine/supervision.rs`:
  `a_remaining_listener_prevents_the_alarm_of_a_removed_one_unless_its_earpiece_is_lost`.
