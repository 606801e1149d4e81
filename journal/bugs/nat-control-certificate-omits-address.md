# Behind NAT, the API's certificate lacked its address

**Found by** an independent test of the operator's tools. Browsers refused a control node with `listen`. 0.2.0 was right.

**Cause.** The fix for a moved control node took `listen` as the API's address, for the certificate too.

**Fix.** `listen` affects only the bound address.

**Test.** `testing/processes/cases/certificates/nat-control-certificate-omits-address.py`.
