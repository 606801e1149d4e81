# Confining bad input and side output

## Problem

A few hundred datagrams of 1,316 bytes aborted any process. The receive buffer truncates them to 1,216 bytes, QUIC answers with a
stateless reset up to one byte shorter, and the send buffer has 1,200. The fuzz targets called parsers, and never crossed those buffers.
The general fault was `panic = "abort"`: both relays of a headset run the same code, so one input ends one and then the other.

## Options

| Option | Why not, or why |
| --- | --- |
| Abort, record the headset on disk, and refuse it after the restart | Both relays still go down once for each faulty headset |
| Build a new forwarder after a panic | Its sessions own the nonce counters, so every headset of the worker must reconnect |
| Catch the panic, close the connection, and refuse the headset for a minute | A defect of ours would silence a worker, and the emergency button |
| Catch the panic, and close the connection | Chosen. The headset's dial backoff bounds the repetition |

The boundaries are a QUIC connection, a headset's message, a headset's datagram, an API request, one talker at a listener, and one iteration of a worker's or the
client's loop. The last has no known sender; 64 panics in a row there abort the process, because its state is then damaged. Any other
panic aborts at once. The listener's gate does not depend on a relay's state, so promise 2 holds in either case.

## Wrong guesses

- The datagram boundary was first planned in the shell. The forwarder takes the session out of its table while it handles a datagram,
  so unwinding would have dropped it and left its index in the channel lists, for the next headset. The boundary is inside the forwarder.
- There it would hide defects from the simulator. So confinement is off until a process installs its panic hook.

## Side output

Logs, the revision log and the panic message were written by the thread that produced them, so a full pipe stopped the coordinator.
They now pass through a queue of 4,096 records. We did not use `tracing-appender`, because the panic hook and `process::exit` need
a bounded flush without owning its guard. Opening can block too: a revision log that was a named pipe with no reader stopped the relay's start.

Monitoring accepted connections without limit. Refusing new ones at a limit would let a leak lock Prometheus out, so the 65th closes the
oldest, and each has 10 s.

## Fuzzing

Seeded tests send each size from 0 to 2,048 bytes to each port of real nodes, and mutated records and messages through a headset's real links.
They require that no panic was confined, so a boundary cannot hide a defect from them.

A review added a faulty talker whose payloads, stamps and supervision records are mutated and sealed with its real keys, stray datagrams to a
real client, and the fuzz target `relay_port`. Each boundary now has a test with no hook: a handler or a playout callback that panics, or a
forwarder table that the test shortens.

- A panic in one talker's playout used to end the whole output block, 50 times a second. It now frees only that talker's jitter buffer.
- The QUIC boundary's test enabled confinement for its whole test binary, where it could hide a panic from the stray datagram test. It has its own now.
- A faulty talker's first test failed on "played twice". The talker had given two frames one id, across a change of its stream id; the check now
  covers the intact talker. A talker whose sequence jumps far ahead still silences its own stream, because a listener never plays out of order.
- `relay_port` makes a real handshake for each input, so it runs about 180 a second. libFuzzer's length control kept its inputs at 8 bytes for
  a whole run, and is now off. 64,000 inputs found nothing; with the stateless reset fix removed, it found that overrun after 2,445.
