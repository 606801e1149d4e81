# Listeners who were taken out of a burst got no alarm

- **Found by:** an independent test of voice on real processes.
- **Symptom:** One change moved both listeners away during a burst, and neither was alarmed. Nor was a sole listener who shared a second
  safety-critical channel with the talker.
- **Cause:** Each listener judged by the members from before the change, and so counted the other as remaining. Any speak right of the
  talker in the new view cancelled the alarm.
- **Fix:** A relay sends a final report to a session that leaves a channel. The alarm sounds within 0.5 s unless a report from after the
  change shows the talker and an earlier listener. It ends when the talker is heard again, when the listener is put back, or after 10 s.
- **Failed attempts:** Keeping the exception for a crew that moves together was rejected: that move ends the burst too.
- **Cost:** A crew that is moved during a burst gets the alarm. So does a relieved listener whose relays send no final report yet.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `listeners_who_are_taken_out_of_a_burst_together_are_alarmed`,
  `another_shared_channel_does_not_cancel_the_alarm_of_a_removed_listener`.
