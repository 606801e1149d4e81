# An emergency did not cross a cut line through a follower

**Found by** an independent test of the core under faults. The line between two terminals was cut, and the leader was at the
sender's. A dispatcher at the other terminal, whose relays reached a follower at a third site, had no siren after 45 s.

**Cause.** Only the leader sent logged alerts to relays, and the commit ended the follower's own repetitions.

**Fix.** A follower also sends each alert that opens or closes in its log. It waits 0.5 s and sends the state at that time, so
that a follower which catches up does not reopen an alert whose acknowledgement is next in the log.

**Cost.** Each relay gets a logged change once from every control node. On this detour, the siren is 0.5 s late.

**Test.** `a_follower_passes_logged_alerts_to_its_relays` in `crates/control/src/tests/alerts.rs`.
