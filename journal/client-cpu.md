# The client's CPU use

## Problem

A client that talks and hears three talkers should use at most 5% of a core, and used 5.8 to 10%.
`sound-devices.md` has the earlier attempts, each of which gained too little by itself.

## Method

Two AMD EPYC virtual machines differ by a factor of nearly two. On the *busy* one, which also ran
compilers, a C program that only sleeps used 47 to 83 µs per wake-up, with no consistent difference
between `ppoll`, `nanosleep` and a `timerfd`. Variants ran there concurrently, for 8 s, each on its own
reference link. Nine identical clients spanned 7.3 to 8.2%, so single gains
under 0.5 points are noise. On the *idle* one, release builds alternated three times.

## Wake-ups against the on-time share

The engine thread woke for each audio block, datagram and timer. It now reads the socket only when it
wakes anyway, at least every 5 ms, and kernel timestamps keep the arrival times exact. That alone saves
little, because each frame's NACK timer then fires before the frame is read. So timers need slack too.

Missed frames are from the engine's simulated testbed, with the same rule for one talker and one
listener on the reference link, 6.5 ms of device delay, and 50,000 frames a run.

| Rule | Missed frames per run | Wake-ups a second; files, PulseAudio | Share of a core, % |
| --- | --- | --- | --- |
| Wake for everything | 0 to 1 | 416, 499 | 7.5, 8.7 |
| Not for datagrams | 0 to 2 | 354, 389 | 7.5, 7.4 |
| And 1 ms of timer slack | 1 to 3 | | |
| 2.5 ms of slack | 12 to 22 | | |
| **2.5 ms, but none for 6 ms after a NACK** | 0 to 3 | 238, 344 | 6.6, 6.9 |
| 5 ms, but none after a NACK | 10 to 28 | 236, 296 | 6.7, 6.5 |
| 5 ms: only audio blocks wake the thread | 48 to 73 | 214, 285 | 6.5, 6.6 |

A late first NACK is harmless if its retries are on time. Each row is a setting of the constants in
`wake_plan.rs`.

That held only for fast devices, which we first overlooked. Three 60 s runs of real pairs on the busy
machine concealed 2 of 18,014 frames before and 1 after with files. Through PulseAudio, where dropouts had
raised the device delay, they concealed 193 before and 246 after. The testbed agreed:

| Device delay | Missed of 15,000, waking for everything | With coalescing |
| --- | --- | --- |
| 7.5 ms | 10, 4, 2 | 14, 15, 5 |
| 9 ms | 8, 10, 9 | 25, 28, 24 |
| 11.5 ms | 11, 9, 8 | 25, 32, 31 |

So nothing is coalesced above 7 ms of device delay. With a 10 ms period, the idle machine then used 4.0 to
4.7% of a core, not 3.8 to 4.2%. The pairs on PulseAudio, in a calmer period, concealed 31 frames before
and 39 after, and those on files 2 and 2. The other figures here precede that rule.

## Other changes

| Change | Effect |
| --- | --- |
| Vectorized interpolation, mixing and peak measurement | Interpolation fell from 2.8 to 1.3% of the profile. Files 7.9 to 7.5%, PulseAudio 8.6 to 8.7% |
| Gain control reuses the voice detector's score; renewal is polled only with timers | Files: 6.2 to 5.8% |
| With those: read capture periods together, and ask for timings every 100 ms, not 50 | PulseAudio: 8.9 to 7.6%. Reads were 8% of the profile |
| The ALSA callback wakes the engine only for a complete frame | With vectorization and coalescing, on a timer-paced ALSA plugin that imitates a card: 1,062 to 739 wake-ups a second, and 11.9 to 10.8% |
| An ALSA name that only leads to PulseAudio uses the native backend | Idle machine: 11 to 26% through the plugin, 4.0 to 4.2% without it |
| The screen redraws every 200 ms, not 100 | Its thread: 0.54 to 0.34% |

## Encoder complexity

| Complexity, bitrate | PESQ | Share of a core, %; files, PulseAudio |
| --- | --- | --- |
| **5, 24 kbit/s** | 4.37 | 5.8, 7.6 |
| 3, 24 kbit/s | 4.32 | 5.7, 6.8 |
| 1, 24 kbit/s | 4.26 | 5.2, 6.7 |
| 1, 28 kbit/s | 4.33 | |

Complexity 3 would take half of the 0.1 PESQ that the whole path may lose, so 5 stays. We guessed that 6
might be faster through libopus's vector code; it was not (6.7 and 7.5%, against 6.6 and 6.9%).

## Result

| Idle machine, % of a core | Before | After |
| --- | --- | --- |
| WAV input, no output | 4.2, 4.2, 4.5 | 3.5, 2.9, 3.0 |
| Output to a pipe | 4.7, 4.7, 4.7 | 3.6, 3.2, 3.7 |
| PulseAudio, 5 ms | 5.3, 5.3, 5.4 | 4.2, 3.5, 3.6 |
| PulseAudio, 10 ms | 4.8, 4.9, 4.7 | 3.8, 4.1, 4.2 |
| ALSA's PulseAudio plugin | 22.4, 12.3, 13.7 | 25.8, 29.0, 11.4 |

## What remains

We expected halving the wake-ups to nearly halve the total. On the busy machine, timers inside the loop
give these shares of a core:

| % | Waking and other threads | Capture and encoding | Decoding and output | Sending | Receiving | Timers | Total |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Files | 1.7 | 1.7 | 1.3 | 1.0 | 0.7 | 0.1 | 6.4 |
| PulseAudio | 1.6 | 2.3 | 2.2 | 1.0 | 0.8 | 0.2 | 8.1 |

Offline, encoding and decoding one stream takes 0.7%. The profile is flat, and even trivial functions
take 0.3% of it, which suggests cold caches after each sleep. Keeping the vCPUs from idling did not help
(5.7 and 8.1%), nor did a load average of 10 instead of 60.

Two designs were not built:

- **Rendering ahead** while every talker's next frame has arrived. NACK timers would still wake the
  thread, a new talker's first frame would lose repair time, and audio would be committed before a mute.
- **ALSA without callback threads,** which would save 400 wake-ups a second. The imitated card costs a
  quarter to a third more than PulseAudio. A plugin's call can block, which would stop the emergency
  button, and there was no physical card to test on.
