# A node with `listen` did not store its move by DNS

**Found by** a review of [the preceding fix](dns-outage-after-move.md).

**Symptom.** In a later DNS outage, `ctl` and restarted peers dialled the old address.

**Cause.** Such a node reported no address, because behind NAT with split DNS its private address would replace the public one.

**Fix.** A node with a DNS name notes in `data_dir` that it has bound its listed address. It is then behind no NAT, so it reports its next address.

**Cost and limits.** One small file. A node behind NAT, or one that moves before its first start on this version, still needs `node update`.

**Tests.** `testing/processes/cases/nodes/dns-outage-after-move-with-listen.py`; `only_a_node_that_bound_its_listed_address_reports_a_move`.
