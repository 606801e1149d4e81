# Announcements

## Problem

An integrator had to run a headset with a WAV file as its microphone. That needs an enrolled user, and its exit can sound a lift's alarm.

## Options

| Option | Result |
| --- | --- |
| Relays inject the frames | A second source of speech, with its own gate, repair and recording. Not built |
| `ctl` runs the headset | The API would not have the feature. Not built |
| One permanent user, whom each announcement moves | Two announcements cannot overlap. Not built |
| **The control node adds a user, runs a headset for it, and removes it** | Kept. Gate, mute, recording and audit are the ordinary ones |

- **Once.** Each attempt draws a headset id, and the change's intent identifies a retry. Only the node that finds its own id in the routes plays, so a retry on another node plays nothing, and an attempt
  with an unknown outcome plays if it turns out to have applied. The user expires, in case that node crashes.
- **Lifts are refused.** The talker would be supervised, so a control node's crash would sound the member alarm; and a file cannot stop when the signaller speaks.
- The talker is no part of an emergency's crew. It would otherwise change which channel is the smallest, and count as someone who hears the alert.
