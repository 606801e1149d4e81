# A relay's downtime was added to an emergency's response time

**Found by** an independent test of the core on real processes. After a rolling restart of the relays, 2 s was recorded as 14 s.
The emergency could be answered for as much longer.

**Cause.** A restarted relay lacks its downtime in the ages of both the press and the acknowledgement, and took only the first
from its peers.

**Fix.** Holders keep the greatest measured value of each.

If every holder was off, [a wall clock](relay-downtime-misdates-emergency.md) measures the downtime.

**Test.** `a_restarted_relay_takes_the_time_of_an_acknowledgement_from_its_peer` in `crates/relay/tests/relay/alerts.rs`.
