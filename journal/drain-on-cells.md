# A drain on shared access points

## Problem

A draining relay told all of its headsets at once. Each then changed its primary, and with dormant sessions also activated a new standby, in the same instant as the rest of its cell.
All figures are the worst second's share on time, simulated, with 160 headsets on two sites, 30 to an access point, over two or three seeds.

## Each change's gain

| | Drain, 2 relays | Drain, 3 relays | Rolling restart 10 s apart, 2 relays | The same, 3 relays |
| --- | --- | --- | --- | --- |
| Before dormant sessions | 98.0 | 99.0 | 89.1 | 94.4 |
| With them | 99.2 | 85.0 | 54.2 | 75.1 |
| Notices in each headset's slot of up to 1.6 s, and quick pings to a relay that is stopping | 100 | 100 | 91.8 | 100 |
| And a reset for the sessions of a worker that the new process lacks | | | 100 | 100 |
| The same beside a saturated upload, where no event gives 99.1 | 98.4 | 98.2 | 98.1 | 98.7 |

The relay spreads the notices, and not the headset its reaction, so that headsets of 0.2.1 gain too. A new topology takes the same slots, because `ctl node drain` arrives that way.
Over 1.2 s, one run beside an upload fell to 93.6%. Over 2.4 s, a relay that was killed 2 s after its SIGTERM still had headsets.

## A wrong guess

We blamed the last dip of the rolling restart on the pacing of handshakes, which takes up to 8 s in a busy cell. In fact a quarter of the headsets never learned of the restart: the simulator draws one or
two workers at each start, and a datagram for a missing worker was dropped with no reset. Those headsets kept a dead dormant session, and fell back to the other site at the next drain.

## Still open

Headsets that start together beside a saturated upload take up to 1.5 s to play speech, against 0.4 s with no upload.
