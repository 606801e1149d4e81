# Rotating the certificate authority

## Problem

Each control host holds the CA's key. After one was stolen, the only remedy was a new cluster, and enrolling each device by hand.

## Order of the phases

A headset in a drawer trusts only the old CA, and must connect during the overlap. Cross-signing the new CA would allow
that, but existing CAs have a path length of 0, and it adds a certificate to each handshake. The order of the phases makes
it unnecessary: nodes trust both, **headsets renew first**, nodes renew last, and then the old CA is dropped. The overlap
is the second phase, in which nodes still present old certificates. A phase is a routing change, so the last one is also
the revision that the new key signs. A device counts as done only when a later check *presents* the new certificate, which
it sends only after its credentials file is durable.

## How the new key reaches the control nodes

Putting it in the Raft log was the simple option. But the log goes into backups, and whoever holds the old key can certify
a peer that receives the log. So the key stays in `ca-key.pem`: one node generates it, and each other fetches it over
HTTPS with its own recorded key. If the first node is lost before that, the first phase can start again.

## The recorded key

| Option | Failure |
| --- | --- |
| Record the key of the newest certificate | A lost answer, or a restored backup, leaves the record at a key that the device has discarded |
| Never change the TLS key | A key that is in daily use would live for ever |
| **Keep the first key as the device's key, and sign each check with it** | None of these; the credentials file gains a field |

The key is required only where it adds something: to move from the retiring CA to the new one, or to renew a certificate
that has expired on an open connection. Under one CA, its key's holder can certify anything without asking, so refusing a
renewal stops no thief, and would strand a device whose record was lost. Such a renewal never replaces a recorded key.
A device that has no record, because it enrolled under version 0.1, gets one at its first check outside a rotation. A
rotation therefore does not start until each device has one, or the operator confirms.

## Open connections

TLS checks a certificate once, so a thief's connection would outlive the rotation. When a node drops a CA, it closes each
connection that it has, in random order over 30 s. Tracking each connection's issuer would spare almost none, because
connections live for months.

## What a review found

Renewal under one CA without the recorded key is sound, but only if nothing else can record a key. Two things could.

| Fault | Fix |
| --- | --- |
| A forged certificate checked in between `node replace` and the enrolment, which then only added a key | A node's enrolment replaces its keys |
| A forged certificate replayed a device's signing request to `/v1/certificates/renew`, and its key was recorded too | The handshake's key must be recorded |
| Control nodes restored during the overlap had no record, so they never took the new CA, while the relays moved to it | A control node vouches for its own key, trusts each CA whose key it holds, and the overlap waits for nodes too |
| At `peak`, 24 of 2,500 headsets had renewed and stayed pending: a retransmitted check overwrote the newer record | A record never returns to the retiring CA |

A thief who stays active on the network is not excluded until the rotation finishes: the old key yields an admin token, and
that can enrol a control node, which gets the new key. The manual says so.

## Under load

`tools/operate_under_load.py --rotate-ca`, in the dev profile, on 32 cores with a load average of 80 to 300. The harness
marked every run invalid, so none shows whether speech meets its target during a rotation.

| Headsets | Renewal threads start | Rotation | On time | Late harness timers |
| --- | --- | --- | --- | --- |
| 250 | With the rotation | 15 s | 99.899%, longest silence 100 ms | 2% |
| 2,500 | With the rotation | 39 s | 55%, and 2 `unrecorded_audio` violations | 28% |
| 250 | At boot | 22 s | 31% | 55% |
| 2,500 | At boot | `ctl` timed out with headsets pending | Not reported | Not reported |

Starting 5,000 threads during the run may itself stall the generator, so `loadtest --renew-credentials` starts them at boot.
A device's retry delay grows to 60 s, but `ctl` waited only 15 s for progress, and with `--confirm` would have excluded running
headsets. Its timeout now grows with the phase's duration.

## Pacing

On idle machines the loss was real. Each of the four phases made every headset write its credentials file and send a check within a second. A relay opened
one TLS connection for each concurrent check, so a check cost about 8 ms of server CPU. With 1,000 headsets, and 13 servers on two vCPUs, the worst second was 44% on time.

A wider random delay in each headset was the first idea, but a headset does not know the size of the fleet, and a crew of four would wait as long as a port.
So each relay prompts ten headsets a second, and only in the two phases that change a headset's credentials. A phase alone causes no write, and eight checks share a connection.

`peak` for 190 s, with `loadtest --cluster --renew-credentials` and `ctl ca rotate`; one site on each of four machines of 8 vCPUs. Each run was valid, with no false alarm.
The runs were simultaneous, on different machines, and the changes were not measured separately.

| | Rotation | On time | Worst 10 s | Longest silence |
| --- | --- | --- | --- | --- |
| Before, seed 1 | 16 s | 99.595% | 97.03% | 580 ms |
| Paced, seed 1 | 90 s | 99.984% | 99.84% | 420 ms |
| Paced, seed 2 | 93 s | 99.990% | 99.93% | 580 ms |
