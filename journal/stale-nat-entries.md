# Stale NAT entries

## Problem

A router that forwards for a second before its NAT rule is loaded keeps the untranslated entry, because each retry refreshes it. The headset had no speech for
90 s of 90 s, while a new one behind the same router connected. An entry belongs to one relay's address, so it can also cost only the standby, with no alarm.
A trunk had the opposite fault: it kept sending to a port that the NAT had dropped, for 2.4 s until a redial.

## Headsets

| Option | Decision |
| --- | --- |
| Rebind the link after a silence | Not built. Each Wi-Fi outage would end with an address challenge and a QUIC path validation per session, when airtime is scarcest. A dead standby would keep moving the working primary |
| Stay silent until the entry expires | Not built: Linux keeps it for 30 to 120 s |
| Probe from a new port, and move only that relay's flow, only if the old port stays unanswered | Chosen |

After 1.5 s with no answer, a datagram to that relay is accompanied by a 12-byte line probe from a trial socket, at most every 1.5 s. Released relays answer it.
An answer triggers two probes on the current socket, and 0.4 s of further silence moves the flow. Trial sockets take the interface's addresses in turn, which
also finds an address that only a source rule routes. The engine is unchanged, so the simulator does not run this, and programs that own their sockets do not get it.

Real processes in network namespaces, from the time at which the router works: a headset that had neither relay was back on both after about 2 s, and one
that lacked its standby after 4.2 s, with no link alarm. Both are single runs; 0.2.1 never recovered.

## Trunks

A trunk adopts the source of its peer's newest direct datagram, and redirects its QUIC connection.

| It follows | Gap after the NAT's flush |
| --- | --- |
| Never | 2.4 s |
| Only while it is down, so that a copy from elsewhere cannot interrupt it | 1.44 and 1.48 s. The guess was 30 ms, but the listener's relay does not monitor the trunk, and waits for its idle timeout |
| Also at once to another port of the same address, at most every 2 s | 0 and 0.44 s |

## Status

A relay that no headset has ever reached had lost none, so no problem named it. It is now named if it has had no headset for 45 s, and two connected headsets rank
it first or second. 15 s was the first choice, but headsets take up to 40 s to return to a restarted relay.
