# A moved control node kept its API's port

**Found by** an independent test of the operator's tools. It had moved to another IP address and port while down, and started with
`--listen`.

**Cause.** Only the IP address was taken from `listen`.

**Fix.** The port follows too, if the API shared the node's address.

**Limit.** If the host still has the old IP address, `listen` need not mean a move, so the API follows at the next restart.

**Test.** `testing/processes/cases/nodes/moved-control-node-keeps-api-address.py`.
