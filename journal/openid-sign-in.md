# Sign-in through an OpenID provider

## Problem

Two requirements pull against each other. Someone who is disabled at the provider must lose access, voice included, within 5 minutes. And no
outage, of the provider or of the control majority, may sign out a working dispatcher. Sign-in must also need no majority.

## Who checks a session

These options were argued, not built.

| Option | Why not |
| --- | --- |
| Short tokens that the page renews | Voice has a certificate for 16 hours. Ending it when renewals stop also ends it for a dispatcher whose site is cut off from every control node. Not ending it lets a page that never renews keep talking. |
| Back-channel logout | Optional for providers, sent for a logout and not reliably for a disabled account, and needs a path from the provider into the port. |
| `userinfo` with the access token | The token expires within the shift. Without a majority it looked attractive because it consumes nothing, but a provider may revoke the old access token when the leader refreshes, so a cut-off node would sign out a working dispatcher. |
| Every node refreshes | With single-use refresh tokens, the second use revokes the whole grant. |
| **Refresh from the replicated state, by the leader alone if tokens rotate** | Chosen. |

Only the token endpoint's refusal of the person ends a session. A timeout, a 5xx, `invalid_client` and an ID token that fails verification change
nothing, and raise a problem.

Sign-in makes one refresh at once. That proves that checks will work, and shows whether tokens rotate. If they do not, every node checks, at random times. (At first only the leader did while it had a majority, but then one firewall rule could stop all checks.)
If they do, only a leader that a read barrier has just confirmed uses the token, after 5 s in which its predecessor can still commit a newer one.

Each exchange starts with a fresh discovery, shared among concurrent callers, and there is no cache. That covers key rotation with no code. It also keeps a
single-use token away from a provider that hangs: such a provider would process the request after our timeout, and the new token would be lost. The remaining
window is a hang that starts between the two requests, and outlasts the token request's timeout of 30 s.
Nothing on the client's side can close it, so the manual recommends turning rotation off.

## The session without a majority

The token holds the session, the account's rights and the encrypted grant, under ChaCha20-Poly1305. A grant that stayed in the memory of the node that issued it
would be lost by a restart during the outage, leaving a session that could never be checked. Any node that sees the token records it once there is a majority.

Recording creates an ordinary account, so that schedules, enrolment tokens, voice, the audit log and revocation needed no second kind of principal. The review of the
design suggested an explicit session epoch in place of the password hash. None was needed: removing such an account revokes its sessions in the same entry.
A session whose account a restore or a rollback has lost is recorded again.

The prefix `sso:` keeps a directory's `admin` from becoming the local `admin`, and lets a dispatcher have a local account of the same name for outages.

One run with the default interval and single-use tokens: three sessions, one of them started without a majority, outlasted a crash of all control nodes, and
the one that was then disabled ended on every node after 47 s.

Browser tests found two faults. A refused session got "no majority" and not "signed out", because a failed authentication always asked for a newer state. And the
console offered voice only to tokens with the prefix of a password session.

An independent test found that a group with a mistyped site counted as a failed check, so an admin who was moved to it stayed an admin. Such a site now grants nothing.

## Configuration

It is in each node's file, and not replicated. The client secret then never enters the log or a backup. The cost is a restart of each control node for a change.
