# One host's flood of handshakes kept other hosts from connecting

**Found by** reading. With twice as many handshakes as the node accepts, a client from another address was never answered.

**Cause.** The accept queue serves the newest entry first, which is always the flood's.

**Fix.** A host's entries beyond its first go to a second queue, which is served last and dropped first.

**Open.** A flood from many or forged addresses cannot be told from a site whose headsets all restart, before the costly part of
the handshake. QUIC's retry would stop forged addresses, but adds a round trip to each failover under load.
`a_flood_from_many_addresses_does_not_exclude_a_client` is an expected failure.

**Test.** `a_flood_from_one_host_does_not_exclude_another_host`.
