# After a power cut, one dead relay hid every emergency

**Found by** a check of why [a revoked token](old-disk-accepts-revoked-token.md) was refused on old disks. Every node rebooted and
one relay stayed down; the API refused alerts and the status. 0.2.0 served them.

**Cause.** The control nodes waited for every relay, and authenticated only with a current relay. A rebooted relay becomes current
only through a current control node.

**Fix.** A node also authenticates if it hears a majority of voters and a relay that kept its disk, and it has the revocations of each.

**First attempt.** It required every voter and a relay of each site, as 0.2.0 did. A second test showed that a dead site or voter still hid
emergencies.

**Cost.** A revoked token works if every running control node and relay has rolled back, because that looks the same.

A rebooted minority was [fixed later](power-cut-with-dead-site-hides-emergency.md).

**Test.** `testing/processes/cases/emergencies/power-cut-with-dead-relay-hides-emergency.py`, and `emergencies/power-cut-with-dead-site-hides-emergency.py`.
