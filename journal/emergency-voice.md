# Emergency voice

## Problem

An emergency was only a siren. Its voice must reach people who share no channel with the sender, with no control majority, and a listener
must still never play a talker who is muted at the version that it has applied. A listener's view does not name those talkers.

## The route

| Option | Result |
| --- | --- |
| A channel that the control group creates | Needs a majority. Not built |
| A special case in the gate and the fan-out, like the radio check's | The radio check stays on one relay. This would need its own destinations, presence, priority and repair. Not built |
| **A channel that each relay derives from its alerts** | Kept. It is added to the forwarding snapshot, as stated rights are. No line of the forwarder or the gate changed |

Relays send the channel's speakers with the revision at which they derived them, before each view. The headset adds it to its view only while it holds the
alert, and only if that revision is not older than the view. So a lagging relay cannot undo a mute. The cost is that a listener whose two relays are both
behind it hears only the siren. Sending the report at every revision was rejected: a shift change would cost each recipient 22 messages a second.

In the engine test, with the dispatcher at another site and no control node, the first frame plays within 300 ms of the button. The cue takes 120 ms of that.

## The microphone

- The 10 s start when a relay confirms the alert, not at the press, so an outage does not use them up.
- The first plan kept a press of the talk button on the emergency. But that route is not supervised, and a released headset does not play it, so
  a signaller's "stop" could vanish. The later button wins, and the other resumes: the remaining seconds after a release, and a held button after the 10 s.
- The siren is 5 dB louder than speech, and sounds for 0.9 s of every 3. Skipping its repetitions would hide an emergency whose sender cannot speak.
  It is lowered by 18 dB, only during speech.

## When no one hears it

With the crew and the dispatchers offline, the sender got the siren and an open microphone, which both suggest that help is coming. Relays already
reported the channel's listeners, but the cue sounded only if that changed during a burst.

| Option | Result |
| --- | --- |
| The cue at the start of the emergency's burst, as for a press | A muted or signed-out sender has no burst, and a relay that still waits for the crew's routes would cause a false cue. Not built |
| **An alarm while the own open alert has had no listener for 0.7 s** | Kept. It is a state, so it also ends when a recipient arrives |

Control nodes derive the same from their sessions, as one problem for each site, because an explosion must not make 2,000 metric series.
That alone was wrong after a move or a removal of the sender, because the former crew keeps the alert. So each relay also reports whose alerts its headsets hear.

## Recording

The first decision was to record no emergency, and to say so in the timeline. An export then had 12 s of silence with no hole, for the speech that an
inquiry needs most. The derived channel is now recorded if any channel of its sender is, so the tap, the headsets' indicator and the export needed no change.
Recording only for the crew's channel was rejected: a timeline lists the emergency on each of the sender's channels, and the others would need a hole.
That still lost the emergencies of unrecorded crews, which are most crews, so the channel is now always recorded; see [roll-call.md](roll-call.md#recording).

## A removed sender

The home site, the crew and the channel were all read from the sender's present record, so a removal emptied them. The alert now carries the home site,
and the channels that the headset had at the press. Relays use those channels only if the sender is gone, because the headset's view may be old.
