# The client's sound path

## Problem

Devices should take 5 ms of the 60, a callback may not lock or allocate, and the client should use
at most 5% of a core. The engine allocates, so it cannot run in the callback. Figures are from a
private PulseAudio null sink on a busy virtual machine.

## Timing

Callbacks copy through wait-free rings and report their times. Scheduling only delays a callback, so
the client follows the earliest callbacks of the last 2 s, and renders each period 1.5 ms before the
callback that needs it. Each underrun adds 1 ms to that margin, which then decays.

The first version rendered 2.5 ms blocks, the first of them a whole period early. Rendering one whole
period just in time lowered the engine thread's wake-ups from 522 to 307 a second at a 10 ms period,
and the reported device delay from 23 ms to between 17 and 21. At a 5 ms period the gain is within
the noise (11.7 ms before, 10 to 14 after).

## Recovery

Any stream whose callbacks stop for 400 ms is reopened. The first version closed the old stream
first, and the restart test once never recovered. Killing the server 20 times under eight clients
reproduced it: the capture thread was blocked on a mutex inside ALSA's PulseAudio plugin, and closing
a stream joins that thread. The old stream is now closed on a thread of its own, so that deadlock
leaks a few threads and no longer stops recovery. The same experiment then recovered from all 291
losses.

## CPU: the target is missed

| Change | Effect |
| --- | --- |
| 5 ms blocks for files and pipes, not 2.5 ms | Idle client: 2.0% to 1.4% of a core |
| Encoder complexity 5, not 9 | About 0.4% less; see `codec.md` |
| Complexity 2 or 0 (rejected) | 0.2% or 0.5% less again, for 0.06 or 0.13 PESQ |
| The file reader refills every 100 ms, and the engine thread writes pipes itself | Talking and hearing three: 9.3 to 10.1% before, 4.6 to 8.6% after |
| `cpal`'s native PulseAudio host (rejected after reading its source) | It locks a mutex in each callback |

The same test varies by a factor of two with the machine's other load. In a profile, 45% of the time
was in the kernel, mostly in waking and switching threads; an idle wake-up cost about 50 µs. With
devices, an idle client spent 10 of its 13% in the four threads of the plugin and its callbacks.
Not tried: waking the engine only for the capture callback that completes a frame.
