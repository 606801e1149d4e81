# A flood from forged addresses kept headsets from connecting

**Found by** a security review.

**Cause.** The queue of handshakes serves the newest first, and limits only each host's share.

**Fix.** While 32 hosts wait, a further client gets a QUIC Retry, which costs the server no state. It is queued once it returns the token.

**Cost and limits.** In a storm of connections, each takes one more round trip. Real hosts return the token, and cannot be told from
headsets before the handshake, so their flood still excludes clients.

**Tests.** `a_flood_from_many_addresses_does_not_exclude_a_client`; the expected failure `a_flood_from_many_real_hosts_does_not_exclude_a_client`.
