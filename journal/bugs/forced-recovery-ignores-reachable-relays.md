# A forced recovery ignored reachable relays

**Found** by an independent test of the operator's tools. After `--restore-disk` and `recover --confirm`, a revoked headset talked again.

**Cause.** Only the leader's own relay connections counted, and the leader had none.

**Fix.** An unverified node's heartbeat tells what it hears from relays. The leader hands over to a voter that hears a newer relay, or more relays, and no confirmation applies while a peer hears a newer one. A confirmation also needs 5 s of uptime, so that relays can connect.

**Test.** `forced_recovery_adopts_routes_that_only_a_follower_hears`.
