# A pipe's buffers, and where a command applies

## Problem

A tone took 71 to 80 ms from `--input -` to `--output -` while the clients reported under 60. The source kept a backlog of
10 to 20 ms against the writer's jitter, and stamped each block when it left that backlog. Commands overtook the same
backlog: after `release`, `channel` and `press`, a word's last 20 ms went to the second channel, or 115 ms with 100 ms chunks.

## Capture times

A live writer's earliest write ends with a sample that it has just captured. The least value of arrival time minus position,
over about a second, therefore dates every sample. Audio more than 150 ms ahead is a recording, and is dated as it plays.

| Option | Decision |
| --- | --- |
| Keep the standing backlog, and stamp it | Rejected: it takes 20 of the 28 ms that the network and its repairs have |
| Pass each chunk on when it arrives | Rejected: five frames at once look like a stall to NACK timers |
| No standing backlog; a tick waits up to 15 ms for a late block | Kept. Jitter costs repair time only for the frame that it delays |

Each write now wakes the engine thread, because its time is the measurement. A sound device's input latency moved into
the capture time too. Before, each listener subtracted its own microphone's latency in place of the talker's.

Tone delay on the reference link, 60 tones, on a machine with a load of 46 on 32 cores:

| Path | Median | p90 |
| --- | --- | --- |
| Pipes, with true capture times | 58.0 ms | 60.7 ms |
| PulseAudio | 58.0 ms | 58.2 ms |

Playout spends whatever the deadline leaves, and the output pipe was assumed to cost nothing. It now counts 2 ms for the
two wake-ups, plus the reader's measured backlog. Four simultaneous runs then gave a p90 of 54.9 to 57.8 ms through pipes, and
58.1, 58.3, 58.5 and 60.9 ms through PulseAudio. In the last, the delay rose by 4 ms and decayed over 7 s, probably
because a host stall widened the render margin.

One wrong guess: the silence inserted during an underrun was to be removed from whatever came next. That dropped the quiet
start of a recording that began long afterwards. It is now removed only after an underrun of at most 150 ms.

## Writers of large chunks

True capture times made these worse at first: their frames are past the deadline when they are sent. A 500 ms word on the reference link:

| Change | Least heard, chunks of 20 to 40 ms | 60 to 125 ms |
| --- | --- | --- |
| Frames announce the delay; listeners add it from 60 ms, and treat less as a batch | 413 ms | 365 ms |
| Listeners add it from 14 ms, which restores the time for repairs | 499 ms | 330 ms |
| Remove an underrun's silence only for a writer that had no backlog; step capture times only in silence | 500 ms | 501 ms |

The second row's loss looked like a listener's fault, and the test bed could not reproduce it. A trace showed the source
trimming each silent chunk, running dry, and trimming again. The word's first chunk then stepped the capture time back.
The reported delay is now about 58 ms plus the chunk's length. Chunks over 150 ms are still dated as they play, so
their wait is in no figure.

## Commands

A talk command gets a position in the source's audio, and the block that contains it is split there. For a device the
position is a time. For a pipe it is a sample count, because the estimate of its capture times can step while a command waits.

- A recording that was there at the start, or that is paced by backpressure, is up to 30 s ahead. Its commands apply at the playing sample.
- A connection used to wait for each reply before it read the next line, which would place `channel` and `press` one backlog
  later each. Lines are now read ahead, and a command that waits over 15 ms is answered when it is queued.
- A view that moves the user invalidates audio and presses from before it.
