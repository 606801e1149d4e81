# Checkers exempted more than the promises do

**Found by** a review of the checkers' history. Several exemptions were added or widened after a random seed failed, and some were
wider than their comments.

| Checker | It exempted | It now exempts | Test in `analysis/tests/` |
| --- | --- | --- | --- |
| `recording` | All receipts of a user with one earpiece failure of up to 1.2 s | As many frames as that failure lasted, in the bursts that it overlaps | `a_short_earpiece_failure_excuses_only_its_own_frames` |
| `recording` | Audio of an unrecorded channel, if any other was recorded | Nothing | `audio_of_an_unrecorded_channel_is_a_violation_although_another_is_recorded` |
| `recording` | Every frame after a burst with no known end | The rest of that burst | `a_missing_end_excuses_no_later_burst` |
| `alert` | A headset behind rebooted or stale relays, with no majority | Only one whose relays all have an empty or damaged disk | `a_link_alarm_excuses_a_lost_alert_only_if_every_relay_has_lost_its_routes` |
| `liveness` | The same, for a running headset if any one relay had lost routes | That case, or a headset that has restarted | None of its own |
| `liveness` | With a damaged majority, a route whose talker had a change that its listener lacked | Only a route whose end lacks its own change | None of its own |
| `false_effect` | Speech after "in effect" from a relay on a stale disk, if both ends missed the change | Nothing | `a_relay_rollback_excuses_no_false_effect` |
| `false_alarm_count` | Every device alarm | One that follows a device's failure | None of its own |

**Cost.** A long `simulate --random` run reports the seeds that reach an open bug, where it used to pass them. None of seeds 0 to 11,999 did.

**Not narrowed.** `unwarned` still has no obligation before first contact; a headset test shows that bug. Partition alarms never count as
false, and 35 lost frames on any route to either end still justify an alarm. `loadtest` records no effects.
