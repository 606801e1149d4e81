# Recording

## Problem

Keep what was said on some channels, through one crash, at no cost to speech, and never let missing data look like silence.

## Options

| Option | Result |
| --- | --- |
| The recorder is a headset | Rejected unbuilt: 256 channels, 16 talkers, and it drops late frames. |
| Only the talker's primary copies frames | Rejected unbuilt: its crash loses a batch that listeners have played. |
| Both relays copy, in batches of 250 ms over QUIC, to two recorders | Chosen. The forwarder only appends to a vector; the recorder removes duplicates. |

## Decisions

- **Holes follow from absence.** Each batch states the interval that it covers, inside the signed block. A crash, a full disk, a dropped backlog and a deleted
  file then need no code of their own. A block with a bad section loses its coverage too.
- **Files are named by the minute of the event,** not of its arrival, so a receipt that comes a week late widens no search, and there is no index to rebuild.
- **The first key signs.** The certificate's key would make every recording fail verification after a rotation of the CA.
- **A wrong guess:** that the standby's NACKs recover all frames of a crashed primary. In the first test on real processes, 2 of 138 were missing, because
  frames that are too late for listeners were not requested. Recorded channels now request them up to an age of 250 ms. That change's own gain was not measured.
- **Found in review:** an export kept a whole burst after its patch had ended; a restore made a recorded interval "not recorded"; and a sign-out read as a link outage.

## Measurements

`peak` on four machines of 8 cores, seeds 1 to 3, alternately without recorders, and with every channel recorded by two at each site. All runs were valid.

| Figure | Unrecorded | Recorded |
| --- | --- | --- |
| On time, percent | 99.998, 99.997, 99.998 | 99.998, 99.994, 99.998 |
| CPU of 8 relays, percent of a core | 223, 239, 246 | 254, 256, 247: 6.9% more in all, and 13.6% in the worst pair |
| Busiest recorder | | 1.6% of a core, 24 MB |

One machine of 8 cores could not carry `peak` with 21 servers: 69% of the harness's timers were late, so its 95.1% of stored frames is no valid figure.
Exporting five minutes from that run's 831 MB, with a cold page cache, took 1.15 to 1.57 s, and 1.63 to 1.78 s just after the store was copied to ten times that size.
A query opens the same files in both cases, and the cause of the difference is not established. Queries now turn read-ahead off; that is not measured yet.
