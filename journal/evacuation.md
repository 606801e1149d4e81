# Evacuation

## Problem

An evacuation was only a channel, so it reached that channel's members. In a trial, a visiting worker, a signed-out device and a worker whose sign-in was refused
at a cut-off site heard nothing. A fix by routing would need a control majority, and the fire that calls for an evacuation may have cut the site's line.
[Roll call](roll-call.md) has the control node's side.

## The state

| Option | Result |
| --- | --- |
| A routing change that adds every device to a channel | Needs a majority, and sends 2,500 views at once. Not built |
| One register for each site, where the greatest serial wins | No ended ones to keep. But a site that is cut off starts number 5, the other side starts and ends a drill with number 6, and the line's return silently ends the real one. Not built |
| **A set of ids, each absent, active or ended** | Kept. An all-clear ends only what its giver knows, so each error is on the side of sounding |

The set needs ended ones to refuse a replay. Each site keeps 16, and a start that precedes all of those is refused, so no horizon is stored. The order is the greater of the
signer's time and the last serial plus one, so neither a wrong clock nor an empty disk alone makes a new start look old.

**Proof.** The first plan had each relay check the dispatcher against its own routes. Then a dispatcher's removal would make a later relay refuse the start or, worse, the all-clear. And it stops no
faulty relay, which can name any dispatcher. So the signer checks the right once, and a relay checks the signer of what a headset offers. A headset can restore an evacuation to empty relays, but cannot make one.
The end's signature covers the start, and is the only one that is checked afterwards. With two separate signatures, a rotation of the CA during an evacuation would have made its all-clear unverifiable.

**Flooding.** Alerts flood only from distributors, because thousands can be open. Here every relay sends each change to every peer: evacuations are rare, and any path then suffices.

## Where a device is

The headset's site is its enrolment's until it finds nearer relays, and that knowledge ended with each restart. It now stores the last site whose relay was near, and sounds the evacuations of both.
The union errs towards sounding: a visitor whose home site is cut off cannot tell that from a fallback to a near site. Making the sound stick until the all-clear was rejected, because a device
that starts away from home first reaches its home relays, and would then sound that site's evacuation for good.

A stored evacuation waits 2.5 s for a relay after a start. Otherwise each device that was switched off during a drill would sound it the next morning.

## Airtime

The primary sends a start in the headset's slot within 300 ms, and the standby within 700 ms, whatever it knows of the primary. A crash therefore needs no detection, and sets the
slowest device's time. Reports wait until both copies have passed, and go to the primary alone.

The stored message is pulled in chunks of one packet. The background transfers of the transport were not used: each connection keeps at least 48 kbit/s and grows until it sees 14 ms of queue, which
thirty of them on one access point would spend of the speech's slack. The relay states the interval from its number of readers, which allows a cell of 30 about 40 chunks a second.
The message has its own file, because the state is rewritten at each selection and each change of rights.

Each rule was removed in turn from `simulate scenarios/limits/evacuation.toml`, on seeds 11 and 12:

| Variant | Until it sounds, p99, ms | Other speech in its worst second, % | False alarms |
| --- | --- | --- | --- |
| As built | 623-655 | 99.96-99.97 | 0 |
| No slots for starts or reports | 60-66 | 35-38 | 18-26 |
| Periods of a third | 198-202 | 99.94-99.95 | 0 |
| No copy from the standby | 817-835 | 99.95-99.96 | 0 |
| No delay of reports | 623-655 | 99.95-99.97 | 0 |
| A new message of 60 kB at the start | 623-655 | 99.89-99.91 | 0 |
| The same, each reader at the rate of a single one | 623-657 | 80-82 | 0 |

The slots and the readers' interval are necessary. No device had finished the 60 kB when the run ended 27 s later, so a message must be uploaded beforehand.
The delay of reports has no measurable gain here. Shorter periods cost nothing on these clean cells, and were not tried on lossy or larger ones.

The readers' interval was then varied, on 120 of those headsets with a message of 60 kB, an evacuation and a relay's crash, on seeds 21 to 24 (11 and 12, and no events, for the first column):

| Interval for each reader, ms | Cells of 30, no loss: median time, s | Cells of 30, 5% loss: complete in 75 s, of 120 | Cells of 40, 2% loss: speech in its worst second, % | Cells of 40, no loss: the same |
| --- | --- | --- | --- | --- |
| **25** | 54 | 56-71 | 99.2-99.6 | 99.8-100 |
| 12 | 26 | 119-120 | 81-84, and once 99.5 | 99.5-99.7 |
| 6 | 13 | 120 | Not run | 97.4-99.3 |

Cells of 30 could take four times the rate, but a relay does not know a cell's size, and a denser one pays with late speech. A device meanwhile plays its previous message or the tone, so 25 ms stays.

## Voice

The dispatchers' channel travels as an alert channel does, so the forwarder, the gate and repair needed no change. Two things differ. Its members are not users, because presence does not say where
a device is; so each relay subscribes its own sessions, and adds its site to the evacuation's `serving_sites`. Sending to every site would cost a line 80 streams at 40 sites.
And it bypasses the floor of the emergencies, so that neither excludes the other.

The first mix lowered the tone only for frames that the voice detector took for speech. A test with a steady tone on the lift had 40% of the power, and a whistle would have fared the same.
Lowering it for every frame would hide the evacuation behind an open microphone in noise. So speech lowers it to 15 dB below, and other sound to 8 dB below.

## What failed

- The message's tag, 200, was the envelope of staged changes on connections between nodes. Every test with one site passed, because a dispatcher sends its command to both relays.
- Relays at first verified the copies of nodes too. After a rotation of the CA, a relay with an empty disk then refused the running evacuation, and never sent its all-clear to the devices that held it.
  A node could sign any order itself, so the check protected nothing.
- The checker found the seeded bugs in 12 to 34 of 300 random seeds. It did not find a fourth, a headset that stores nothing, because a relay is nearly always back within the 3 s that it allows.
  The engine's tests and a case on real processes cover that.
- A device that moves between sites with its sessions intact took 29 and 35 s to notice, because its best round trip covers up to 64 pings. That is unchanged.
- The dispatcher's voice makes all 30 devices of a cell listeners. With 2% or 5% loss, the cell was then overloaded, and other speech was late too.
  The listeners' requests collided. That is [solved since](requests-as-best-effort.md).
- Confirmations were spread over 400 ms, so a wearer who confirmed and powered off at once stayed unconfirmed. The spread had no measurable gain, and was removed.

## Lines

Lines first played no evacuation, because a siren would drown a call to the fire brigade, and must not go out on marine VHF. But a worker with only a TETRA radio is at the site too. The slot for an emergency number still plays none.

| Option | Judgement |
| --- | --- |
| The headset's own mix, as if the evacuation were a talker | Its pause is 1 s, so no radio user could speak. A message of 60 s would reach the transmit timeout and lock the line out, and whatever played during a reception would be lost |
| **The bridge takes the player from the headset, and schedules it** | Chosen. It waits for 0.5 s without a reception, stops before the transmit timeout and continues 5 s later, and then pauses for its own length, or 15 s |

It is 15 dB below speech in either direction, and a talker's lockout does not stop it. A line can opt out; the default errs towards sounding. A line is at the site that it leads to, because a port's
bridges may all be in one server room. Relays serve only their own site's message, so such a line has the tone and the live voice. A bridge keeps the last message in memory, so a new call does not fetch it again.
The checker holds lines to promise 9 as it does any device, and fails if a roll call has a line's confirmation.
