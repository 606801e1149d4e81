# Which relays get a frame

## Problem

A frame must reach each relay with a listener, also just after a move or a relay crash, without flooding 1,000 relays.

## Presence instead of channel subscriptions

The first design had relays advertise the channels that they need. By counting, at 40 sites of 25 relays one move can
then cost 24 messages from each of the user's relays, and 1,950 from the site's ingresses, and the first frames race
with those messages. It was not built.

Relays advertise *users* instead, and each derives destinations from its own snapshot. A move costs no message. A
member's home site always gets the frames, so only visitors wait for presence. The same table answers "no one is
listening" and the safety-critical warning. The costs: each relay holds an entry for each online user of the port, an
attachment reaches every relay (batched), and a site whose members are all offline still gets their channel.

With 20,000 moves per 90 s at ten times the port (a 20 s simulation), 7 pairs were missed on new routes.

## Copies

Simulation of 5,000 headsets on 10 sites of 10 relays for 6 s, with no fault; one run each. Commit `aa7f47b` has the
variants, selected by `QUAYVOX_RELAY_VARIANT`.

| Variant | Trunk frames | Trunk datagrams | On time between sites |
| --- | --- | --- | --- |
| Both relays copy to the mesh, two ingresses | 1,737,724 | 2,220,381 | 99.983% |
| `single-mesh-copy`: no copy once a peer has made one | 1,157,708 | 1,697,796 | 99.983% |
| `one-ingress` | 1,542,165 | 2,007,561 | 99.985% |

Without faults, the second copies buy nothing. They stay because they cover a broken link between two relays of a site,
and an ingress crash, with no detection time; the variants were not run under those faults. Backup copies and copies of
remote frames instead wait up to 4 ms to share a datagram (`20726a9`), which cut datagrams with frames from 1,659,795 to
1,260,230.

## Takeover

`dispatch-failover`, seed 11, simulated:

| Standby | On time | Gap p99 | Longest gap at the pause and the two crashes |
| --- | --- | --- | --- |
| Only answers NACKs (`no-takeover` at `aa7f47b`) | 99.900% | 40 ms | 40, 100, 180 ms |
| Takes over after 60 ms (`20726a9`) | 99.970% | 20 ms | 40, 40, 40 ms |

## What failed

- A relay that woke from a pause read its peer's "not receiving from you" as the peer's failure, and took over. Now only
  silence counts.
- A site's last relay has no mesh, so it never counted as a healthy ingress, and senders kept to the two dead relays
  ranked above it: no speech reached the site. No shipped scenario kills two relays of one site at once; reading the
  code found it. `the_last_relay_of_a_site_becomes_its_ingress` failed with 0 of 250 frames before `13a865e`.
- The first simulation showed gaps of up to 1,600 ms, which looked like failover. They were frames that the listener
  played at 60.0-60.8 ms.
- An overloaded run on 1,000 real relays played 19 frames that were too old. A standing queue in one direction shifts a
  trunk's clock estimate by half of the round trip, and the clock caps its error bound at 40 ms. A test with 350 ms of
  queueing forwarded 1,551 of 3,000 such frames. Since `9b0ce38`, trunks count the whole half round trip, and it
  forwards none. The cost: a WAN of over about 130 ms each way, far past the 150 ms deadline, carries no speech. The real
  run was not repeated.
