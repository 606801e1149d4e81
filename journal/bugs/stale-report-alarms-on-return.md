# A return to a channel sounded an old partition alarm

- **Found by:** an independent check of recorded histories under random faults.
- **Symptom:** A user left a channel during a partition, and joined it again after the line had returned. The alarm sounded once.
- **Cause:** The headset adopted the report of the earlier membership before the new one arrived.
- **Fix:** The relay's final report replaces the stored one, and is never adopted.
- **Failed attempts:** Discarding the reports of channels that are not in the view was rejected: a report can precede its view, and is not
  repeated.
- **Cost:** One message from each of the two relays when a user leaves a channel.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `a_return_to_a_channel_does_not_adopt_the_report_of_the_earlier_membership`.
