# Snapshot structure

## Problem

Each change produces an immutable snapshot on every server. One move must cost about the same at 9,000 and 90,000 users.

## Options

`cargo bench -p quayvox-routing`, three runs on a busy 32-vCPU virtual machine, 15 users per channel:

| Cost of publishing one move | 9,000 users | 90,000 users |
| --- | --- | --- |
| Encode and decode a whole snapshot | 18.7, 22.7, 18.9 ms (404 kB) | 229, 266, 156 ms (4.25 MB) |
| **Persistent B-trees (`imbl`), with hash and diff** | 7.5, 10.5, 8.8 µs | 11.8, 13.9, 10.8 µs |

Ten times the users costs 1.2 to 1.6 times as much. One batch that creates and joins every user takes 27-32 ms and
320-389 ms.

## Decisions that were reasoned, not measured

- **A delta is the change itself**, by name, with its base version and hash. A second form with resolved ids would spare
  relays the name indexes, but needs a second implementation of every operation. The price: the meaning of an operation
  is part of the stored format, and can never change.
- **What a change affects is computed by diffing** the two snapshots, which skips shared subtrees. Tracking it in each
  operation could miss a case, and a relay needs the diff anyway when it installs a whole snapshot.
- **A view has a channel's speakers, not its listeners.** Otherwise one listen-only join to a 5,000-member all-call would
  push 5,000 views over Wi-Fi. Each speaker entry repeats the user's name and mute, so a view is a few shared pointers.
- **Ordered maps, not hash maps**, so that encoding and iteration are the same on each node and in each replay.
