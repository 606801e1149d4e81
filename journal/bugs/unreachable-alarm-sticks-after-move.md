# The partition alarm outlasted a move between patched channels

- **Found by:** an independent check of recorded histories under random faults.
- **Symptom:** The alarm repeated after the line had returned. Once acknowledged, it did not sound for the next partition.
- **Cause:** The headset kept the last report of each channel that it heard, patched ones included, and refreshed only those of its own
  channels.
- **Fix:** It keeps only the reports that it refreshes.
- **Cost:** None.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `the_partition_alarm_ends_after_a_move_between_patched_channels`.
