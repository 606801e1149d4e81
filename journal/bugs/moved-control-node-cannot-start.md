# A moved control node did not start with `--listen`

**Found by** an independent test of the operator's tools. It could not bind the API's old address.

**Cause.** The API's address came from the stored topology alone.

**Fix.** If the host lacks the listed address, the API follows `listen`.

**Test.** `testing/processes/cases/nodes/moved-control-node-cannot-start.py`.
