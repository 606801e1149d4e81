# A cut-off control node accepted a revoked token

**Found by** an independent check of known bugs. The token read users, and ended an emergency.

**Cause.** The node authenticated by its own log, although its relays held the revocation.

**Fix.** A node that does not follow the log fetches newer routes from a relay, verifies their signature, and applies their
revocations and changed rights to a copy of its state. Tokens, sessions, sign-ins and board streams use that copy.

**Rejected.** Refusing everyone while a relay is ahead: that hides emergencies from a dispatcher who reaches only this node.

**Still open.** The node needs about 2 s to notice the cut and to hear a relay's status. If no relay that it hears has the
revocation, nothing can tell it.

**Cost.** An account whose password has changed cannot sign in there.

**Test.** `testing/processes/cases/access/revoked-token-acknowledges-emergency.py`,
`isolated_node_learns_a_revocation_from_a_relay`, and `preview_of_a_sign_out_ends_only_that_session`.
