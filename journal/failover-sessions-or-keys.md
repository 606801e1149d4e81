# Failover: dormant sessions, or keys that relays pass on

## Problem

A session was a handshake with one relay, so a failure that took both of a headset's relays started thousands of handshakes when airtime and CPU were scarcest. Any surviving relay had to
serve a headset with no public-key work first. We built two designs. [Dormant sessions](dormant-sessions.md) shake hands in idle time, and were chosen. This entry has the other one, and the comparison.

## The prototype

Commit `5dc94b68` adds it as a patch of about 700 lines, which applies to `6ddd64f1`.

1. Both ends derive a *ticket* from each handshake. Its relay, the issuer, derives one key for each other relay, `HMAC(ticket, relay)`, and sends it over the trunks: to its site, spares included, and to its
   ingresses at the fallback site. It sends all of them again to a relay that reconnects or restarts.
2. A headset that has lost its relays sends one datagram of about 60 bytes: the ticket's id, a serial and its `Attach`, with a MAC. The reply has the relay's incarnation and its own serial.
   Voice keys are `HMAC(key, direction, both serials, incarnation)`.
3. Pings, speech and view records flow at once. Reliable messages wait at the relay until a QUIC handshake, at a random later time, is bound to the session. That handshake yields the next ticket.

We first meant to derive a key for each incarnation at the issuer. The headset would then have to learn of each restart, at a datagram each. Putting the incarnation into the reply costs nothing.

## Results

Simulated, 2,500 headsets, seeds 1 and 2; dormant sessions at about `c4862349`. The longest silence, in ms:

| Scenario | Before | Quicker detection alone (seed 1) | Keys, QUIC within 8 s | Keys, QUIC within 0.8 s | Dormant sessions |
| --- | --- | --- | --- | --- | --- |
| `two-of-three` | 680-740 | 600 | 260-300 | 220-300 | 180 |
| `active-relays-lost` | 640-660 | 740 | 640-680 | 660 | 240-280 |
| `both-relays` | 880-920 | 860 | 400-440 | 400-440 | 220-240 |
| `both-relays-cells` | 1,840-2,020 | 1,840 | 400-520 | 400-480 | 220-240 |
| One of two relays restarts after 1 s (seed 1) | 80 | | 40 | 40 | 80 |
| `large-site`, 6,000 headsets, no CPU limit (seed 1) | 520 | | | 420 | |
| Link alarms, in the first four rows | 0-490 | 0-522 | 74-377 | 0-3 | 0 |

Both columns of keys include the quicker detection: a ping after 60 ms of silence, and to all relays 40 ms later. It costs 1% more datagrams, and gains nothing while a handshake has to follow.

| Cost | Before | Keys, QUIC within 0.8 s |
| --- | --- | --- |
| Handshakes during `two-of-three` | 409-413 | 300-302 |
| During `active-relays-lost` | 1,874-1,898 | 2,042-2,080 |
| During `both-relays-cells`, the return included | 4,704-4,709 | 3,136 |
| After a restart | 784 | 791 |
| Handshakes and datagrams in idle time | | None |
| Mean airtime in `both-relays-cells` | 32.4% | 31.9% |
| Trunk bytes | | 34 for each key; 0.53 MB for a cold start with two relays a site, and 1.5 MB with five |
| Keys on the fullest relay | | 2,200 to 4,300; 10,800 in `large-site`. About 100 bytes each, by the size of the entry |
| CPU to accept a headset | 400 µs, the simulator's cost of a handshake | 1.6 µs of HMAC, the best of 50 batches; the attachment itself is the same |

Two guesses were wrong.

- **Keys save no handshake. They defer it, and only by a second.** Alerts, rights and the link monitor's probe need QUIC. With the handshakes spread over 8 s, hundreds of headsets sounded their link alarm, and
  rightly: an emergency would have waited too. To spread them further, each reliable message would need a second path in datagrams.
- **`active-relays-lost` was not limited by the session.** Speech within the site came back sooner (99.88% on time, from 99.60), and speech between sites did not (99.53, from 99.47). An idle spare had no trunk to other sites.

## What the keys would have to guarantee

Nobody but the author has read this argument, and the prototype has none of the parts that are marked as missing.

| | Argument |
| --- | --- |
| Nonces | Counters start at 0, so no pair of voice keys may seal twice. A relay's serial never repeats in an incarnation, which is 64 random bits. The headset builds a link only from a reply to a pending request, removes that request, and never repeats a serial under one ticket. Tickets stay in memory: a stored one would repeat serials after a restored disk. |
| Replay | A relay accepts only a higher serial, and answers an equal one with the same reply. A restarted relay has forgotten the serials, so an old request can open a session there; nobody can use it, and it replaces no session whose datagrams arrive. Missing: it still replaces a silent one, and a headset that restarts waits until its old session is silent. Both need the replacement to wait for the first datagram under the new keys. |
| Amplification | The reply is no longer than about the request, and speech flows only after a ping under the new keys. |
| Revocation | A request passes the checks of any attachment, against the relay's own snapshot. |
| Expiry | A resumed session issues no ticket until QUIC is bound, so tickets form no chain. Missing: a key needs its certificate's expiry and a lifetime, and a session with no QUIC must end. |
| CA rotation | Missing: a rotation must drop every key, because a key does not show which CA vouched for it. |
| A stolen relay | It can derive the keys of its own headsets for every other relay, and any relay can send a made-up key for any headset. It can inject speech already, but could now also act as a headset at a sound relay. Missing: the removal of a node must drop the keys that it issued. |
| Forward secrecy | A ticket, or a relay's key, opens each session that was resumed with it. Until then, only the two ends of a session could. |
| Views and alerts before QUIC | The held view gates speech, and the relay's gate is current. Small deltas travel as records. A change to the user's own rights, and every alert, waits for the handshake. |

## Choice

Dormant sessions. They need no new cryptography, no second path for messages and none of the missing parts above, and an alert passes as soon as speech does.

Their better figures are not all due to the sessions. That column also has the relay's notice, which tells an idle listener of the failure, a clock that is already synchronized, and trunks to the spare.
Keys could have had the notice only where no NAT or firewall stands between a relay and a headset that has never sent to it, and never the clock, which costs two more round trips.

What keys do better: they cost no handshake, connection or ping in idle time, whatever the number of relays, and a relay that restarts can serve every headset at once, where dormant sessions need
about 4 s of handshakes first. Mean airtime in `both-relays-cells` is nonetheless no higher with dormant sessions, at 31.6%. Reconsider keys if a headset must be ready for many more than five relays.
