# When a change is in effect

## Problem

With one relay cut off from all servers, and its headsets from the other relay, `ctl mute --wait` said "in effect" while they played the talker.
The other relay had reported the headsets as lost, and the rule took that to mean that they were off. No rule can tell these cases apart. Each wait
also built a view for every session, and each session report built one on the Raft thread.

## Rule

A lost right is enforced by every relay having stored the version, or by every headset of its user having stored the loss. Frames in flight live
for 300 ms more. That wait is skipped when all relays have the version and each affected headset that was heard lately has applied it.

- A relay reports its *synced* revision, in its batched session reports. Its applied revision could roll back at a restart.
- A headset stores a view only when its own rights change, and confirms that in a message of its own. Delaying `ViewApplied` for the write was the
  alternative: every listener would write for each speaker's mute, and a headset with a failing disk would be sent a whole view each second.
- After a restart, the stored view applies only in place of an older one from a relay. Applying it at once would use a view that may be days old.
- A headset that stores nothing never confirms, because it could restart on the cut-off relay with its old right.

The logic is in the `control` crate, without I/O, so that the simulator runs it. One old test required a mute to be in effect once a headset had
been lost by one relay and its other relay was unreachable. That was the defect, and the test now requires the opposite.

## Checks

Each simulated control node judges each change, and `false_effect` reports a frame that plays later under a right that the change ended.
It reported none in 1,200 random seeds. With the seeded bug that counts an unreachable relay as dead, it fails 45 of 600.

Larger runs failed about 1 seed in 700, by 3 to 5 ms. A headset confirmed a view at once, while a block that it had mixed before was still
playing. It now confirms when that block has left the earpiece. A fixed wait in the control node was the alternative, but only the headset knows
its output buffer, which can hold 100 ms. The first fix omitted the codec's and the mixer's delay. It passed 4,000 seeds, and failed a few later ones.

Of 40,000 seeds, three had a relay with a damaged disk serve the intact prefix of its routes, which was older than what it had confirmed. Such a relay now
starts with no routes. That fixed one: in the others, a lagging control node supplied old routes. So a relay that starts empty stores nothing and
serves nobody until it is current. In a fourth, a control node overlooked a session that it had never known as reachable. Our first guess was a slow
listener that an earlier change had moved. That is possible too, so the 300 ms are skipped only once the previous revision has settled.

On real processes, with the cut above made by packet filters, `mute --wait` exits with 5, and names both headsets and the relay. It succeeds
0.3 s after the filters are removed.

## Cost

From the acknowledgement to "in effect", in ms; four sites, two headsets, 12 mutes each, on a busy machine:

| | Before | After |
| --- | --- | --- |
| No other changes | 55-92 | 57-88 |
| About 20 other changes a second | 46-71 | 83-289 |

The answer now waits for the relays of other sites, which batch deltas that do not concern them for up to 250 ms. Speech stops as soon as before.

## A relay's confirmation and an older copy of its disk

Six of 100,000 random seeds played speech 1.2 to 6.4 s after "in effect". Each time, the relays had stored the change while a running headset was out of reach.
One then restarted on an older or empty disk, and served that headset.

No rule ends this wholly. A relay cannot tell an older disk from a reboot, and a control node cannot tell a dead spot from a pulled battery. Refusing headsets until
the relay is current breaks promise 5, and waiting for each headset keeps a change pending while any is off.

| Option | Verdict |
| --- | --- |
| A lease on each view, which "in effect" waits out | Rejected. A real reboot outlasts any tolerable lease, so it would only move the failure past the simulator's 8 s of faults |
| Crew members present the speakers of their newer views | Rejected. It misses listen-only users, and needs a signature on each view, or one headset could silence a crew |
| **A headset that loses a right has 3 s to return to a restarted relay** | Adopted. Seeds 22856 and 108478 had "in effect" from a relay that had just started, before any headset could reach it |
| **A recovering relay uses all evidence before it forwards** | Adopted; see [relay-rollback](relay-rollback.md#waiting-for-evidence) |

Together they left no such failure in the same 100,000 seeds. Their separate gains were not measured. What remains is the limit of promise 2.
