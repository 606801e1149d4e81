# Client retries and outcomes

## Problem

A client must end each change as acknowledged, refused or unknown, within 5 s, and give a refusal within 2 s. A request that is written
to a paused or cut-off node is unknown for good, so the choice of node decides how often "unknown" is the answer.

## Choice of node

Trying nodes in order was rejected without measuring: each dead node costs a timeout, and each established connection to one costs an
unknown attempt. The client probes `/healthz` on all nodes at once, sends to the first that is ready, and stays with it. That is also the
nearest one. Followers forward, so the client never needs to know the leader.

## When to try a second node

`measure_outcome_times_under_faults`: five control nodes, `ctl user add` started right after the signal, five runs each, on a machine
with a load average near 100. Stopping three followers is the hard case, because the two survivors still report that they are ready.

| Rule | Refusal, three followers killed | Refusal, three followers paused | Acknowledgement, leader paused |
| --- | --- | --- | --- |
| Second node after 750 ms with no answer | 2.19-2.22 s | 1.70-2.19 s | 0.38-0.70 s |
| Second node only if the first also misses a probe | 1.70-2.90 s | 1.70-2.97 s | 0.41-0.44 s |
| The same, and no new attempt after 1.35 s once a node has refused (chosen) | 1.43-1.46 s | 1.42-1.46 s | 0.43-0.62 s |

The first rule looked free, since keys make duplicates safe. But each minority node waits 1.4 s for an election before it refuses, and the
client must wait for all of its attempts. It also sent a slow, large batch to every node. The second rule fixed that and made the worst
refusal slower, which was not expected: the two waits ran one after the other.

That rule refused a client whose node was in a minority, although it could reach the majority. A later attempt is now allowed on a
node that first answers a linearizable read: see [late-refusal-ignores-majority.md](bugs/late-refusal-ignores-majority.md).

## Retried requests that return secrets

A retry may reach another node, while the first attempt's hash is what committed. Storing secrets in the log would put them in backups.
So API tokens, enrolment tokens and headset ids are an HMAC of the actor and the key, under a key derived from the CA's.

A mistake: `user revoke NAME` read the user's headsets and built the change from them, so a repeat with the same key found none and reported
that nothing had changed. It now looks the key up in the audit log.
