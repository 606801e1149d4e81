# After a power cut, one dead relay hid every emergency

**Found by** a check of why [a revoked token](old-disk-accepts-revoked-token.md) was refused on old disks. Every node rebooted and
one relay stayed down; the API refused alerts and the status. 0.2.0 served them.

**Cause.** The control nodes waited for every relay, and authenticated only with a current relay. A rebooted relay becomes current
only through a current control node.

**Fix.** Once every voter has answered, a node also authenticates if it hears a relay of each site, and their newest revision is
its own.

**Cost.** As in 0.2.0, a revoked token works if every control disk and every running relay has rolled back.

**Test.** `testing/processes/cases/history/power-cut-with-dead-relay-hides-emergency.py`.
