# Receipts

## Problem

After an accident, `explain` said "is routed" about a warning that the driver never received. Only the listener's headset knows what left its
mixer, and its link is most likely to be down exactly when that matters. A datagram costs the same airtime whatever its size.

## Options

| Option | Result |
| --- | --- |
| Relays count what they send | Rejected unbuilt: a sent frame can be lost, late or muted. |
| One message for each burst, at its end | Rejected unbuilt: it falls on the reply, and 500 listeners of one channel would send at once. |
| Only in the datagram of the statistics | No added datagram, but up to 10 s of receipts are lost with a headset that the accident destroys. |
| That, and one message after 1.5 to 2 s of silence, at most every 5 s | Chosen. A batch has at most 1,000 bytes, so it fits the statistics' packet. |

The confirmation rides on the next `ProbeReply`, and is sent only once a recorder has synced the batch. A headset repeats a batch after 25 s,
or on a new primary. Readers remove the duplicates, by listener, headset and first frame. One exception to "no datagram during speech" remains: a
listener who hears over two bursts a second with no pause, until 64 batches wait, sends four at a time and does not drop them.

## Details that turned out to matter

- **A receipt names a range of sequences, not a burst.** `burst_index` saturates at 255, so a listener who joins after 5 s cannot name the first frame.
  Ranges also let an outage split a burst's count in two. The reader joins relays' runs, the talker's count and listeners' ranges with one rule.
- **The talker sends a receipt too.** Without it, a warning that never left the talker's dead link would leave no trace.
- **Time.** A headset's wall clock may be unset, and its monotonic clock ends with the process, so an age does not survive a restart.
  The cluster's time goes from control nodes to recorders, to relays, to headsets. That message also turns receipts on, so a cluster
  without recorders has no new traffic: the simulator's datagram and byte counts are equal.
- **A full recorder.** The first design repeated unconfirmed batches for ever: up to 4 datagrams in 5 s from each headset, caused by a disk.
  A relay whose recorders are 15 s behind now suspends receipts, which then wait in the headsets' state files.
- **Flash.** Receipts are written only while they cannot be sent, and at power-off. A battery that is pulled loses those of the last seconds.
- **"Played" is not "heard".** Frames that were mixed at volume 0, or with the earpiece lost, are counted separately. The simulator's checker
  showed that this is not enough: a client needs up to 1.2 s to notice a dead earpiece. A receipt now stays open for 1.4 s, and the alarm marks those frames too.
- **"No receipt" stays ambiguous.** To prove "played nothing", each idle headset would have to report all the time.

## Presence

Each relay reports its own sessions' changes, and all of them once a minute, so a query looks back only one minute. An unreachable headset stays in that
checkpoint for 12 hours, with the time since when. A link counts as down only if a relay said so and no other heard it: a relay's missing records are no outage.
