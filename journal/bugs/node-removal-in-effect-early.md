# A node's removal was "in effect" early

**Found by** a tester's reading of the code. `node remove --wait` succeeded while a relay that still trusted the node was cut off.

**Cause.** The change affects no headset, so it counted as enforced by all of them.

**Fix.** It waits for every remaining relay.

**Cost.** `--wait` exits with 5 while another relay is down.

**Test.** `testing/processes/cases/nodes/node-removal-in-effect-early.py`.
