# A control node on an old disk accepted a revoked token

**Found by** an independent test of the preceding fix. Its only relay had an empty or an old disk.

**Cause.** [Serving emergencies after a reboot](rebooted-control-hides-emergency.md) trusted any relay that was not ahead.

**Fix.** A relay counts only if it reports itself as current.

A rebooted relay becomes current only through a current node, so this also covers a relay on an old disk (`--case old`).

**Still open.** Old disks on a majority of control nodes, with the others down, and on every running relay look like [a power cut](power-cut-with-dead-relay-hides-emergency.md).

**Test.** `testing/processes/cases/access/old-disk-accepts-revoked-token.py`.
