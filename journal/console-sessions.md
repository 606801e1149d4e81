# Ending a session, and surviving a control node

## Sign-out

A session token is signed instead of stored, so that sign-in works without a majority. Sign-out
therefore only cleared the tab, and a copy of the token worked for 16 hours.

| Option | Verdict |
| --- | --- |
| Store sessions, and accept only stored ones | No sign-in without a majority, when dispatchers most need the alerts |
| A counter per account | Signs the account out at every desk |
| **Keep signed tokens, and replicate revocations** | Chosen. Sign-in also records the session if it can, so an admin can pick one |

Without a majority, the page says that the session was not revoked.

## Failover

| Option | Verdict |
| --- | --- |
| Navigate to another node | Loses the changes whose outcome is unknown, and the permission to sound an alert. If that node is down too, the browser's error page never recovers |
| A shared address | One more thing to operate, and it cannot follow a partition |
| **Send the page's requests to another node** | Chosen. It needs CORS, which is safe because no cookie carries the token |

A browser refuses such a request if the user only clicked through the first node's certificate warning,
so the banner also offers to navigate. That left the token in the first node's `sessionStorage`, where Back
found it after a sign-out, so the button now moves the token instead of copying it.

The page at first stayed on any node that answered, because one without a majority may be the only one that
hears the dispatcher's own site. It therefore also stayed on a node with a failed disk, and showed old routes.
Always following the majority would hide that site's emergencies. The page now compares what each node lacks
(a majority, each site), and moves only to one that lacks a strict subset. It waits 4 s first, because the
other side of a partition needs 3 s to notice the relays that it has lost.

## Revoking a headset

We assumed that a revocation was as fast as a mute, because the relay stops sending at once. Timed at the
earpiece, ten times each, a mute took 10 to 30 ms and a revocation 65 to 100 ms: the headset played out
its jitter buffer. It now discards the buffer, and both take 10 to 35 ms.
