# A rebooted minority hid every emergency

**Found by** an independent test of power cuts.

**Symptom.** Every node rebooted, and two of three control nodes stayed down. The API and the console refused each request.

**Cause.** A rebooted disk may be old, and hold a revoked token. The node trusted it only beside a current relay, or a majority of voters.

**Fix.** It also trusts it beside two relays that kept their disks, if no node that it hears has a later revocation. That makes three
agreeing disks, as two voters and a relay do.

**Cost and limits.** A revoked token works at a site whose control node and both relays are on old disks, until that node hears a newer one.
One control node with one relay still refuses: both get exactly the same input as [one old host](old-disk-accepts-revoked-token.md) (`--lone`).

**Tests.** `testing/processes/cases/emergencies/power-cut-with-dead-site-hides-emergency.py`, with `--minority` and `--site`.
