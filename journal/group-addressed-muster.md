# Group-addressed speech for a muster (not built)

**Problem.** [Batches](saturated-cell-batches.md) play 99.5% for 200 listeners on one access point, but late, and 80% for 250. One group-addressed copy could serve any number.

Everything below is arithmetic. The radio model has no group frames, so nothing was simulated.

| | Unicast, four frames (simulated) | Three group copies | The same, if any station dozes |
| --- | --- | --- | --- |
| Airtime at 200 listeners | 83% | 5% at 6 Mbit/s, and 25% for pings | The same |
| Lost, if a copy loses 10% or 17% | 0.5% | 0.1% or 0.5%, if losses are independent | The same |
| Added delay | About 100 ms | About 1 ms | 0 to 205 ms, until the DTIM beacon |
| On time | 0% | About 99% | About 12% |
| What limits the audience | 200 | Pings, at about 600 | The same |

- **Dozing.** The access point holds group frames if any associated station dozes, such as a scanner or a phone. Many also convert them to unicast, which then has no batches.
- **Keys.** Each removal needs a new key for every listener, as a reliable message: 200 of those are the kind of burst that collapses a cell. Until each has it, speech must go by unicast.
- **The gate.** The listener's gate would still apply, but it trusts the stamp. Any holder of a shared key could forge another talker's, so each frame would need a signature.
- **The network.** Relays do not know a headset's subnet, and multicast must be routed to each.

**Decision.** It would win above 200 listeners, or for speech on time above 80, but only on a network where nothing dozes. We built no switch for it.
The next step is a group frame in the model, with no acknowledgement, to measure how often pings collide with all three copies.
