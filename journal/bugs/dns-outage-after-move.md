# A DNS outage after a move stopped `ctl` and restarts

**Found by** an independent test of the operator's tools. The nodes had followed their names, and the topology kept the old
addresses.

**Cause.** A resolved address was never stored.

**Fix.** A node that has bound its name's address reports it with its credentials check. The control node commits it, as the actor
`DNS`, if its own lookup has that address and not the listed one.

**Rejected.** Taking the source of the node's connections: with NAT and split DNS, that replaces a public address with a private
one. A node with `listen` needs [a further check](dns-outage-after-move-with-listen.md).

**Cost.** A move takes a version. `cluster.json` needs `ctl node refresh`.

**Test.** `testing/processes/cases/nodes/dns-outage-after-move.py`.
