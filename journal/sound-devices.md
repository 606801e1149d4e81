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

## CPU through ALSA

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

### Second profile

At a load average of 45 on 32 vCPUs, three runs gave 5.2 to 9.5% with files or pipes, and 17.0, 33.1
and 21.2% through PulseAudio. With files, `perf` attributes 33% of the time to libopus, 31% to the
kernel, 5% to playout's interpolation and 2% to voice detection. Through PulseAudio, it attributes
53% to the kernel and 21% to our binary.

| Option | Effect | Decision |
| --- | --- | --- |
| Wake the engine only for the capture callback that completes a frame | Five 3 s intervals, both versions running concurrently. Engine thread: 578 to 611 context switches a second fell to 422 to 474, and it used 0.2 to 1.0% of a core less. Whole process: 17.0 to 19.2% before, 17.7 to 18.4% after | Reverted: the total is within the noise, and a mute or move can fall up to one period further from its sample. The code is in the commit "Wake the engine only for a complete capture frame" |
| Multiply by reciprocals in the interpolation | Microbenchmark, alternating, per frame: 9.9, 14.3 and 17.9 µs before; 9.9, 9.5 and 13.4 µs after | Rejected: at most 0.07% of a core with three talkers |
| Skip `recvmmsg` when the socket is not readable | Not built: the receive functions take 2.5% of the profile with files, or about 0.1% of a core | |
| Resynchronize after a device stall | See below | Kept |

The four threads of the plugin and its callbacks use 9 to 15% of a core, so no change to the engine
thread reaches 5% through it. That led to the native backend below.

## A busy loop after a device stall

In some 3 s intervals the engine thread used 14 to 22% of a core, not 7%. The first guess was an
expired timer, but the profile showed rendering. After a stall, the device clock needs up to 500 ms
to step. Until then the sink rendered every block that the stall had skipped, filled the 250 ms ring,
and rendered one block repeatedly until the ring had capacity. The queued audio played late, and the
loop blocked capture and the network.

A callback that follows the previous one by more than 100 ms now discards the ring's samples, and a
lag of more than 100 ms resets the device clock at once. Both versions ran concurrently while
PulseAudio was paused for 350 ms, three times:

| Share of a core in the 3 s with the pause | Before | After |
| --- | --- | --- |
| Engine thread | 16.6, 15.9, 18.4% | 6.6, 6.9, 7.4% |
| Whole process | 26.6, 26.2, 29.1% | 16.6, 17.6, 18.3% |

Without a pause there is no gain: 15.8 to 22.2% before, and 15.2 to 23.4% after. A stall of under
100 ms still adds its duration to the output delay until the clock steps.

## A native backend with no audio thread

The engine thread now speaks PulseAudio's protocol on a non-blocking socket. Every 50 ms it asks for
the stream's position, which gives the time at which each sample sounds. A timer then writes each
block just before the device takes it, and the server's requests are ignored. The capture socket wakes
the thread only for the period that completes a frame. Capture runs before datagrams are handled, which
removes the objection to that change above.

ALSA devices keep their callbacks: a plugin's calls can block, as the deadlock above showed.

Two runs of the dev profile, at a load average of about 80:

| Path | Share of a core | Wake-ups a second | Sound server's share |
| --- | --- | --- | --- |
| ALSA plugin, 5 ms | 21.8, 23.1% | 2,987, 2,772 | 16.1, 16.9% |
| Native, 5 ms | 9.9, 9.4% | 498, 490 | 15.7, 14.3% |
| Native, 10 ms | 8.2, 8.6% | 388, 409 | 11.4, 10.4% |
| WAV input, no output | 7.7, 7.5% | 417, 424 | |

To check the reported delay, one null sink served as earpiece and microphone, and the period of the
echo gave 54.9 ms against a reported 54.7. On PipeWire 0.3.65, the same test gave 65.5 against 55.3;
see "PipeWire's latency" below. Unplugging and recovery worked there.

### What remains

Under similar load, a C program that only sleeps used 53 to 59 µs per wake-up, so 500 wake-ups a second
cost 2.8% of a core before any work. Of the native client's profile, 48% was the kernel and 22% libopus.
Four clients, each with one option, then ran concurrently, three times in rotation:

| Option | Share of a core | Without it | Decision |
| --- | --- | --- | --- |
| Interpolate in chunks of 16 samples | 9.0, 8.1, 7.9% | 8.9, 7.9, 8.1% | No gain |
| Read the capture socket only when a period is due | 9.4, 8.7, 8.8% | The same | No gain |
| Never wake for a datagram; use kernel timestamps | 8.0, 7.4, 7.5% | The same | Rejected: a NACK's answer waits up to 5 ms, and 8 frames were concealed against 3 |
| Encoder complexity 3 | 8.4, 8.2, 8.0% | 8.9, 8.6, 8.6% | Not adopted: the saving is small, and lower settings cost PESQ |
| Encoder complexity 0 | 8.3, 8.4, 8.4% | The same | Rejected: 0.13 PESQ |
| The first three, and complexity 0 | 8.0, 8.1, 7.2% | The same | |

libopus is already built optimized, with run-time selection of AVX2, so no compiler flag was tried.

We expected an idle machine to halve these figures. At a load average of 3, an empty wake-up still cost
46 µs, and the release build used 6.3% with files and 9.2% natively. `client-cpu.md` continues from here.

## PipeWire's latency

PipeWire's timing replies had a latency of 0, and a position that advances by a whole 5.3 ms quantum at
the start of each cycle. PulseAudio counts that buffer in its latency. So the client believed that each
sample sounded one quantum before the server took it, and wrote it that much too early. It now adds the
buffer's duration when the server is PipeWire.

| Server | Period of the echo | Reported delay |
| --- | --- | --- |
| PipeWire 0.3.65, before | 60.3, 60.1, 59.7 ms | 55.3, 55.1, 54.7 ms |
| PipeWire 0.3.65, after | 55.0, 55.1 ms | 55.5, 55.1 ms |
| PulseAudio | 49.5 ms | 54.3 ms |

That explains 5 of the 10 ms. The other 5 were added by the test, because the monitor of PulseAudio's
null sink delivers a period before it has sounded. We infer that PipeWire's monitor delivers it one
cycle later, as a microphone would; only a physical loopback could confirm that.

## ALSA's `null` device

It was listed like any other, has no clock, and made the client use three cores. It is no longer offered.

## Stock ALSA

With no sound server, `default` is `plug` over `softvol` and `dmix`, with one period of 1,024 samples. The client asked for 240, because cpal's range holds for
all rates together, and did not start. It now asks the device after fixing the rate. But two such periods at each end would take more than the whole 60 ms.

| Option | Decision |
| --- | --- |
| Share the card, and warn | Only if the card is busy |
| Set `defaults.dmix.CARD.period_size` in the process's configuration | Not built: it has no effect once another program has opened `dmix`, and cpal frees that configuration |
| Open `plughw` | Alone, it would ignore the user's `PCM` volume, and play louder than they set |
| Open `plughw`, and apply the bypassed `softvol` gains in the callback | Chosen. Only for chains that neither filter nor route, and only if the period is shorter |

On QEMU's HDA card with Debian's kernel, both directions then had a period of 240 samples, and 1,024 beside a running `aplay`. `check_sound_card.py` tests that.
The first reading of the delay looked like a loss: 45 to 65 ms, against 27 to 31 through `dmix`. But the emulated CPU was too slow for 5 ms periods, and
`device_delay_ms` omits the two blocks. With `-icount shift=0` it fell to 18 ms within 12 s, against 17: with the blocks, about 28 ms against 59. No physical card was measured.

The first fix left the rate to `plug`, whose resampler then refused two periods over a slave at 8 kHz. The client now takes the card's nearest rate, and resamples itself.

`softvol` reports its lowest step as -51 dB, and plays silence there, so the threshold of -60 dB missed it. Its control also stays in the mixer when a stream
bypasses the plugin. Software volumes are therefore read from the device's own chain, and left out of the mixer's product.

A sound server reports some volumes twice: a stream's includes the sink's with `flat-volumes`, and a filter shows that of its master, or of its own stream.
`pulse/gain.rs` counts each once. The server hides the flag for shared volumes, but such a filter's stream is not writable.

## A process for each ALSA stream

A plugin that blocked leaked two threads at each reopening, more than once a second if it blocked every time.

| Option | Decision |
| --- | --- |
| Interrupt the thread with a signal | Not built: that does not end a wait for a mutex, as in the PulseAudio plugin's deadlock |
| Reopen only while few streams are blocked | Not built: after those, the earpiece stays lost until a restart |
| Hold the stream in a child process, which exits when its callbacks stop | Chosen. It also frees the device, and bounds an `open` that blocks |

A socket replaces the rings, so the callback makes up to three non-blocking system calls, and a microphone wakes the engine for each period, not only for each frame.
