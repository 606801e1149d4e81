# Renewal and discovery through relays

## Problem

The install page's firewall lets a working headset reach only relays, but renewal used the HTTPS API. Every headset would
have stopped at its first restart after a year, with no warning. A headset with an unset clock never thought that renewal
was due. And a headset verified each relay by its node id, so `node replace` stranded every headset that was off, even at
the same address.

## Where the messages go

| Option | Result |
| --- | --- |
| New messages in the engine, the relay's coordinator and the control state machine | Three state machines would carry keys and retries that none of them uses, and the relay would need its own failover between control nodes |
| A second QUIC connection with its own ALPN name, from the renewal thread | One more handshake per headset and check, on a socket that ignores `--bind` and the second link |
| **Messages between the two shells, on the open connection** | No handshake. The relay forwards over HTTPS, with the API client's failover |

Only the third was built, so this table has no figures. The message is a field that the older format does not know, so a
relay that is not upgraded ignores it, and the headset then tries the API. The device signs its check and the CA signs the
answer, so a relay can only drop them.

## Who decides that renewal is due

The first idea was "renew if the clock is before the certificate's issue". That covers 1970, but not a clock that is
restored from the last shutdown and so runs months behind. Each device now asks at its start and each hour, and the
control group answers by the cluster's time. The local clock only brings a check forward. A check writes to Raft only
when the device's certificate or CAs have changed.

## Finding relays

A headset that has no link asks whichever relay answers at each known address and DNS name for its topology, and asks the
control nodes too. The engine still dials by node id. Letting it attach to any relay was rejected: its sessions, ranks and
sites are all keyed by id, and an unknown relay has no site. The first round is 2 s after the start, but 15 s after a link
that worked, because more handshakes keep a collapsed cell collapsed.

A node's DNS name is stored beside its address, not in place of it. Nothing resolves a name until a handshake fails, and
then on a thread of its own. Later attempts cycle through the last good answer and the listed address, so neither an
outage nor a wrong answer removes a way to connect.

## A site's last relay

A draining relay counted as a live session, which suppressed the fallback, and "wrong site" was a worse penalty than
"draining". Both are reversed. A headset whose site is removed adopts the one that serves it; otherwise it would have stayed
in fallback for good.

## What the tests found

- `tools/operate_for_years.py` stalled in three runs of three. A node whose clock was a second ahead of the cluster's was told
  "not due", and waited an hour. While the local clock calls for a renewal, the interval now starts at 2 s and doubles. Two runs
  then passed 1,110 days with three headsets; their longest silences were 70 and 237 ms, on an overloaded machine.
- A control node that restarted just after a move came up at its old address. It read the address before it replayed its
  log, and had depended on the credentials file being rewritten first. A check that blocked that thread exposed the race.
