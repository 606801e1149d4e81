# A relay behind NAT waited for DNS, or bound its public address

**Found by** an independent test of installation. It started 10 s late with a silent name server, and was unreachable under
`ip_nonlocal_bind`.

**Cause.** The lookup had no timeout, and a successful `bind` counted as proof of a local address.

**Fix.** With `listen`, the lookup gets 1 s. A local address must also be on an interface.

Skipping the lookup was rejected: a moved host with several addresses would reply from the wrong one.

**Cost.** The packaged unit allows `AF_NETLINK`, to list the interfaces.

**Test.** `testing/processes/cases/nodes/nat-relay-start.py`.
