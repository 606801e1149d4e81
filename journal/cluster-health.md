# What "healthy" means

With every headset blocked from the relays, or every trunk between sites blocked, all nodes were "healthy" and no Prometheus
rule fired. Health meant that a process answered.

| Option | Verdict |
| --- | --- |
| Derive it in PromQL from session and trunk counts | `ctl status` and the console would still say healthy, or repeat the logic |
| A synthetic headset at each site | The only test that works with nobody online, but on the servers' wire it misses the Wi-Fi and its firewall |
| **Relays report what they cannot reach, and a control node builds one list of problems** | Chosen. The status, the console and the metric `quayvox_problem` show the same list |

These were compared by reasoning; only the last was built. Browser tests check it with packet filters in a network namespace.

## Lost headsets

A fall in the number online is also the end of a shift. The difference is that a headset which shuts down closes its
connection, while a blocked one goes silent. A relay reports an outage when most of its connected headsets are silent. The
silent connections soon time out, so the outage is latched until half again as many are reachable as at its worst. Waiting for the
original number would never end on a smaller night shift. One silent headset in the whole cluster is not reported.

Limits: the loss of a minority of a site's headsets shows only as crews at risk. A relay's restart clears the latch, and leaves
the warning that no headset is connected. Prometheus takes the worst view of any control node, so one that is cut off raises
`site_unreachable` although speech passes; the best view would hide a site that really is cut off together with its control node.

## Quality history

| Option | Verdict |
| --- | --- |
| In the Raft log | A write every 10 s for expendable data, and none without a majority, when it matters most |
| Fetch it from the other control nodes | Fills gaps, but a power cut restarts all of them |
| **A file per hour on each control node, unsynced** | Chosen. The time in which the node did not run is reported as a gap, and never as 100% |

## Unread board streams

The limit of 256 queued frames applied only when the stream was polled, and a stream that nobody reads is not. Three
timeouts of 12 s now cover a closed TCP window, an unanswered HTTP/2 ping and a closed HTTP/2 stream window.

| Client, one run each | Closed after |
| --- | --- |
| 300 unread HTTP/1.1 streams, 9,000 users | 13.4 s |
| A stopped HTTP/2 client, no users | 12.4 s |
| 300 unread HTTP/1.1 streams, no users | 72.8 s |

In the last case the client's kernel accepts a minute of status messages, and we first concluded that the server has no sign that
they are unread. That was wrong: `TCP_INFO` has the window that the peer advertises. With 1,800 bytes a write, a reader's stayed at 88,064 bytes, and
the other's fell by 1,024 with each write. An HTTP/1.1 stream whose window only falls for 12 s is now closed: 300 unread streams after 14.0 s,
while ten that were read stayed open for the 54 s of the run. Only Linux clients were tried. Padding the snapshot to fill the buffer was
rejected, because it would break readers that limit a line's length.

## Reports from the worst links

A headset deferred its statistics for as long as its link was unresponsive, and the console marks a poor link only from them. At 35% loss with a 100 ms p99 delay,
seven headsets sent 1 to 4 reports in 45 s. The deferral now ends after 10 s, so each sends at least 2. `cell-overload`, `cell-hidden` and `cell-dispatch-lossy`
have the same on-time share before and after, at seeds 1 and 2.
