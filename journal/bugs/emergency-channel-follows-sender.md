# An emergency's channel changed when its sender was moved

**Found by** an independent test of the console. The row showed the sender's new channel, and none after Acknowledge.

**Cause.** The channels were read from the current routes.

**Fix.** The control node that first learns of an alert adds the sender's channel names to its record, and the log stores them
from rules version 3. An alert from a headset or site that was cut off arrives late, so the node first reverts the sender's
changes since the press, with their stored inverses.

**Rejected.** Rebuilding the routes at each read is linear in the audit log, and the board reads alerts 20 times a second.

**Cost.** One optional field in the record. Alerts that the previous release logged have no stored channels. A move before a late
alert is not reverted if its change cannot be undone.

**Test.** `test_an_emergency_keeps_the_channel_where_it_was_raised` in `crates/console/tests/test_attention.py`, and
`an_alert_that_arrives_after_a_move_has_the_channels_of_its_press` in `crates/control/src/tests/alerts.rs`.

**Changed test.** `an_emergency_outlives_its_sender_and_restarts_and_stays_on_record` expected the sender's later channel, which is
this bug. It now expects the channel of the press.
Likewise, `test_repeated_presses_are_one_row_that_follows_the_sender` expects the new channel after the next press, not after the move.

**Incomplete at first.** A review found two late alerts with the later channel: a correction of the press's time kept the channels,
and a whole inverse failed on another user who had moved again. A correction now derives them again, and only the sender's and the
channels' operations are reverted.
