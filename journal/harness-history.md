# Recording and checking 100 million pairs

`ten-times` has 122 million pairs, and the load test's agents run on many threads and machines. The checkers need every
played frame, with the view under which it played.

## Record

| Option | Outcome |
| --- | --- |
| One record per played frame | Not built: a stamp and a time take 40 bytes, so about 5 GB for `ten-times` |
| Check while running | Not built: a pair exists only if no change ends its route before the deadline, and a refusal arrives seconds later. It needs watermarks across machines, takes CPU from real-time threads, and leaves nothing for an independent check |
| Runs of consecutive frames, one byte of timing deviation per frame, checked after the run | Chosen. It is lossless to the microsecond, and agents share nothing |

Measured on synthetic histories with 1% of pairs lost (each loss starts a new run), three runs each, dev profile, on a
shared 32-vCPU AMD EPYC virtual machine: `cargo test -p quayvox-harness at_scale -- --ignored --nocapture`.

| Scenario | Pairs | Play runs in memory | Threads | Analysis |
| --- | --- | --- | --- | --- |
| `peak` | 9.4 million | 20 MB | 8 | 0.16-0.18 s |
| `full-shift` | 17.3 million | 33 MB | 1 | 1.16-1.27 s |
| `ten-times` | 122.6 million | 258 MB | 8 | 1.60-1.86 s |

## Decisions that keep the measurement independent of the product

- Pairs come from the frames that the schedule presented, not those that the engine stamped. Otherwise an engine that
  refused to talk would score 100%.
- A moved or muted talker keeps the button down. If the harness stopped the speech, no gate would ever be tested.
- The engine gets each mix tick's nominal time, as from a sound card. If a late executor has already delivered a later
  packet, the tick's frames are recorded at that packet's time, so lateness never makes a pair on time.
- Each applied view is compared with the model, not only the final state. A lost or wrongly applied move can be undone by
  a later one, and the final state needs a control majority.
- The director keeps at most one move and one mute in flight per user, and retries a timed-out change with its key. An
  unknown outcome then leaves two possible states per user, and the checker needs no linearizability search. The cost:
  conflicting concurrent changes to one user are not exercised here.
- Random faults erase only a minority of control disks between fault-free periods. Erasing a majority can destroy every
  copy of an acknowledged change, and the checker would report a loss that no protocol could prevent.

## Talk schedule

A schedule drawn in advance cannot replace the time that moves and mutes cut short. The director instead tracks each
group's talker time, and starts a spurt whenever the group is below the rate that its remaining time requires. Channels are
chosen by weighted fair queueing on their Zipf shares. In the director's tests, six shipped scenarios, five edge cases and
300 random scenarios all get their talker time within 2%. The cost: a group's total number of talkers is nearly constant,
where independent talkers would fluctuate; overlap within a channel still varies.

The first agent used push-to-talk for every spurt. The engine releases a stuck button after 65 s, which would have
silenced the open microphones of `full-shift`, so spurts over 50 s use the open-microphone mode.
