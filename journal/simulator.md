# The simulator

## Problem

A fault test on real processes takes real time and does not repeat. The promises need many thousands of overlapping fault
schedules, and a failure must replay exactly.

## Decisions

- **QUIC is modelled, packet by packet.** `quinn` and `rustls` draw their own randomness. The simpler model, a queue with a
  drawn delay, was rejected without being built: it cannot lose a handshake, hold messages through a one-way partition, or
  count datagrams on Wi-Fi.
- **Sites advance in parallel**, in steps shorter than the WAN's least likely delay, and exchange packets between steps.
  A test compares the history on one thread and on four.
- **Bugs are seeded by editing a copy of the source.** Switches in the product were written first and removed: a
  safety-critical binary should not contain a way to skip its gate. The price is a rebuild per bug, and edits that go stale.
  One did within minutes, when the gate got a cache; the tool then stops and names the edit.

## What it found

| Finding | Frequency | Cause |
| --- | --- | --- |
| Panic in the Raft library | 2 of the first 100 seeds | A campaign just after a checkpoint was installed; see `control-recovery.md` |
| A frame played 374 ms after capture | Seed 3413, the only failure of that search | A new session's only clock sample had a 200 ms asymmetry. The listener's minimum delay overrode its age limit. Each frame now has its own expiry |
| Two headsets stayed at a remote site, and could not hear each other | Seed 4210, 1 of 100,000 | Site discovery adopted the fallback site after a period of slow Wi-Fi |

## What failed

- The model's own handshake changed a connection's deadline without moving its entry in the deadline index, so some seeds
  looped for ever. The livelock guard counts events, and missed a loop inside one event.
- The first version told the engine when a roam ended. A real client is not told, so roam recovery would have looked better
  than it is. The call was removed.
- Resetting the high-water mark on failover was expected to play frames out of order too. In 500 seeds it gave only
  duplicates, because the checker counts a replayed frame as that. The order checker got a defect of its own.
- Acknowledging before the sync was expected to fail often. It failed 1 seed in 500, and voting while recovering 4: a
  majority must lose the same entry, and relays then restore it. Directed tests of the control node cover both.

## A `too_old` violation that was the model's

One of 40,000 seeds played a frame that was 810 ms old. We first suspected a trunk's clock after a change of keys. A trace showed a datagram
of a relay's previous process opening on the new process's link. Simulated keys depended only on the initiator's connection id, and a delayed
first flight had reached both processes. TLS adds the responder's randomness, so the model now does too, and a handshake cannot span a restart.
