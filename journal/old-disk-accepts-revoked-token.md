# A control node on an old disk accepted a revoked token

**Found by** an independent test of the preceding fix. Its only relay had an empty or an old disk.

**Cause.** [Serving emergencies after a reboot](rebooted-control-hides-emergency.md) trusted any relay that was not ahead.

**Fix.** A relay counts only if it reports itself as current.

**Still open.** Old disks on the node and on every relay that it hears look like a power cut. Refusing then would hide emergencies
after each power cut with one voter missing, which is the worse bug.

**Test.** `testing/processes/cases/history/old-disk-accepts-revoked-token.py`.
