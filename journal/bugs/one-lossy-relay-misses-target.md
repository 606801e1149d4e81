# Loss between a site's relays was not repaired

**Found by** an independent test of devices and links.

**Symptom.** With 5% loss at one relay's port, the other relay's listeners got about 95% of the frames.

**Cause.** A trunk within a site had no repair, and listeners on clean links send few NACKs. The scenarios had no loss on a site's wired network.

**Fix.** A relay that sees one or two datagrams missing on such a trunk sets `requests_copies` in its heartbeats for 10 s. Its peer then sends each frame twice. Scenarios have a new action, `lossy_relay`.

**Cost and limits.** Twice the datagrams on that trunk while it loses any. The heartbeat field is optional; an older relay ignores it.

**Tests.** `loss_at_one_relays_port_is_repaired_for_all_listeners`; the worst listeners had 96.7% before.
