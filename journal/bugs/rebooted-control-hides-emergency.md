# Rebooted control nodes with no majority hid emergencies

**Found by** independent tests of the control group and of the operator's tools. Alerts, status, the board and sign-in were
refused while a voter or a site stayed down.

**Cause.** A disk that may be old may hold a revoked token, so each request needed a linearizable read. `ctl` also skipped
recovering nodes.

**Fix.** Each revocation takes a version. So such a node authenticates by itself if it hears a relay, and none that it hears is
ahead of it. It then knows as much as a node that is cut off.

A node that is behind its relays still refuses.

**Test.** `a_rebooted_control_node_with_no_majority_lists_and_acknowledges_an_emergency` in
`crates/quayvox/tests/ctl/emergencies.rs`.
