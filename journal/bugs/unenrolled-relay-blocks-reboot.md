# A relay that never enrolled blocked changes after a reboot

**Found by** an independent test of [an earlier fix](version-given-twice.md). The leader waited for a relay that had no
certificate.

**Cause.** It waited for every listed relay.

**Fix.** The state lists the added nodes whose enrolment token is unused, and the leader omits them. An enrolment takes a version,
so another relay shows a lost one, and any adoption empties the list.

**A dead relay still blocks.** Take two runs. In one, relay A dies and the control nodes reboot. In the other, the remaining
relays are cut off, a change reaches only A, A dies, and the control disks roll back. Every running node has the same state in
both. Serving in the first is safe only if each change needs two relays, which would refuse mutes during relay outages. A clean
shutdown, or a relay's report that A was already dead, proves nothing about the time after it.

**Still open.** A relay that is added or enrolled after the old disks' time, while no other relay hears of it, is unknown to every
running node. If it is down too, its versions are given again.

**Test.** `testing/processes/cases/recovery/unenrolled-relay-blocks-reboot.py`, and
`reboot_waits_for_an_added_relay_only_once_it_may_have_enrolled`.
