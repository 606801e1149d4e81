# An alert's location, and its escalation

## Problem

An alert said who, but not where. Its place came from the headset's statistics, which were up to 10 s old, and which a control node's restart or a cut line lost. An alert that nobody
acknowledged stayed at its own site.

## Location

| Option | Result |
| --- | --- |
| Add coordinates to the statistics | 10 s old, and not stored with the alert. Not built |
| A message for each fix | One more datagram a second from each sender, in the cell of a mass emergency. Not built |
| **Add them to the offer that a sender repeats each second** | No further datagram, and at most 36 bytes. Kept |

- A location is dated by the alert's age, not by an age of its own. Copies are then ordered whatever their delay, and each correction of the time of the press also corrects the fix. With its own age, a relay that was off
  for ten minutes would have shown an old fix as fresh.
- A relay passes a newer location to the control nodes after 1 s if it has moved, and otherwise after 10 s, and at most 16 a second. Peers get it with the repeated offers. So with hundreds of moving senders on a relay,
  a position is some tens of seconds old, and says so. The log gets the first and the last one only.
- Only the headset on which the button was pressed adds a location. The user's other headset holds and offers the same alert, and would otherwise disclose its own. Relays send the location to no headset.
- The console replaces a row when its data changes, and a replaced button loses a click. The position is therefore an element of its own.

In the simulator, on seeds 7101 to 7103 of `limits/mass-emergency` with a position in each offer:

| Case | On time, % | Siren, p99, ms |
| --- | --- | --- |
| 2,000 in 10 s | 99.998 | 11-12 |
| 500 in 1 s, on access points of 30 | 99.965-99.999 | 8-10 |
| 500 in 1 s at three sites, all of which escalate | 99.994-99.998 | 9-13 |

None had a false alarm or a violation. The senders do not move there, and a slow line between sites was not measured.

## Escalation

| Option | Result |
| --- | --- |
| The leader commits it | Needs a majority. Not built |
| The sender's headset raises a second alert | The headset may be destroyed. Not built |
| **Each relay and control node compares the age with the site's timeout** | Every node holds every alert already, so it costs no message. Kept |

The result is a flag that merges by "or", so a later change of the timeout takes nothing back. The log gets it with the acknowledgement, because an entry of its own could not be written during a rolling upgrade.
An alert that has waited out an outage escalates on arrival.

A quarter of the random scenarios have a timeout of 1 to 3 s, and two alerts that no one answers. A relay that keeps an escalated alert from other sites fails 8 of seeds 1 to 100.
