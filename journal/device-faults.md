# A lost microphone or earpiece is a drop-out

## Problem

A signaller whose headset was unplugged stayed online, so the crane driver heard silence and no
alarm. Only the signaller was warned, and only of a lost microphone.

## Options

| Option | Decision |
| --- | --- |
| The headset stops pinging | Not built: it adds the 1.2 s presence timeout, and ends the emergency button |
| Treat any fault as unreachable | Not built: a talker would hear "no one is listening" while a member without a microphone listens |
| A reliable `DeviceFaults` message, and a third presence state, `ListenOnly` | Kept. Members hear the existing drop-out alarm, because the required action is the same |

A relay closes the connection of a headset that exceeds its request rate with this message, because
dropping it would hide a fault. The headset repeats it after each attachment.

Between two sites on the reference link, after killing or pausing the sound server, the warning took
0.67 to 0.89 s through ALSA and 0.47 to 0.50 s natively.

By default, PulseAudio moves a stream to another device when its own is removed, and the samples keep
coming. Native streams forbid that, and `default` is resolved only once. Digital silence was at first not
treated as a fault, because a hardware mute switch or a noise gate produces it too.

## Devices that run and carry nothing

That was wrong: a mute switch that is left on silences a signaller as well as a broken cable does.

| Case | Detection |
| --- | --- |
| Constant samples | 1.2 s, which leaves 0.8 s for the warning. Programs and files are silent between words, so for them it counts only on a safety-critical channel or while the button is down. A headset with a noise gate will alarm there |
| Muted device or stream, or a volume under -60 dB | A thread polls the server every 150 ms on its own connection. A sink's mute shows in no sample |
| A stream that the server moved | The same poll compares the stream's device. Opening first looks the device up by name, and sets `node.dont-fallback` |
| `auto_null` | The default device starts as lost, and is resolved when a card appears |
| Opposite polarity | The client records the device's own channels, and inverts one whose correlation with the first is under -0.5. Taking only the first channel was rejected: some jacks put the microphone on the second |
| A pipe whose reader is too slow | Only 400 ms of *consecutive* drops counted, so a reader at a quarter of the rate lost three quarters of the speech unwarned. Now dropped speech less written blocks counts too |
| The last talk button | A fault in push-to-talk mode. After `SYN_DROPPED` the key's state comes from the kernel; if that fails, it is released |

## A fault that precedes the join

The alarm sounded when a member left the relay's list of online members. One whose device was already
dead when either member joined never entered that list, so no one was warned.

| Option | Decision |
| --- | --- |
| Warn of every member who is not online | Not built: each shift would start with an alarm |
| Warn of members who are attached but not reachable | Not built: a crashed relay's stale attachments look the same |
| A presence state for a lost earpiece, and a list of faulty members | Kept. Both are new protobuf fields, so older nodes behave as before |

A member whose headset is switched off before the join still raises no alarm. A talker who is then
alone hears "no one is listening".

## Pipes: live or a recording?

`--input -` serves both `arecord`, whose backlog is hidden delay, and `cat`, which must lose nothing.

1. A pipe that once filled a 500 ms queue counted as a recording for ever. Pausing the client for
   1.5 s left a live writer's speech 316 to 356 ms late, and its stall was never reported.
2. Treating every pipe as live fixed that, and discarded the speech of `cat`. That was a mistake.
3. Now the client reads up to 30 s ahead. A recording's backlog grows, shrinks or is full, so only a
   backlog that stays level is removed, along with what a live writer delivers while the client starts
   or stalls. All ten test beeps arrived whole from `cat`, and from live chunks of 10 ms to 1 s.
