# Mass emergencies

## Problem

An explosion makes hundreds of fall sensors and buttons raise an emergency at once. On real processes, 500 presses in 10 s took a relay's coordinator from
1% to 58% of a core, and 2,000 left most with no dispatcher after 22 s. Half of the profile was `AlertRoutes::extend_snapshot`. Reading the path found more of
the same kind. With N open alerts, each press, acknowledgement and log confirmation cost:

| Where | Work | Now |
| --- | --- | --- |
| Relay: routes | Rebuilt all N channels, and copied each member's user record. So did every routing change | Rebuilds the channels of the changed senders. A routing change copies its own channels into the forwarding snapshot, and finds the affected senders in an index |
| Relay: a dispatcher's session | Compared two lists of N channels, N² steps, in the coordinator and again in the forwarder | A persistent map, whose difference skips shared nodes; one instruction for each change |
| Relay: audience | Visited every session twice, for dispatchers and for a newer revision | An index of dispatchers, and an upper bound of the sessions' revisions |
| Relay: a move, or a headset that attaches | Derived every alert's crew and recipients again at the next maintenance, which led the profile with 20,000 open | Only the alerts whose recipients or channels have changed; all of them for a dispatcher |
| Relay: disk | Encoded and wrote all alerts, and up to 4,096 archived ones, as one entry | One entry for each alert |
| Headset | Rebuilt routes of N channels, with a search of N alerts for each; timers scanned all alerts | The routes list 16, and those in use; timers are ordered sets |
| Control node | Formatted every id to find one, and returned all alerts. The board sent all alerts in each frame | A lookup. A group's response, and the console's stream, have only the changed alerts |
| Console | Filtered all alerts for each sender, and made a row for each | One pass; a row for each place |

What remains linear in N runs on a timer, not for an event: the relay's maintenance four times a second, a holder's repeated offer every 10 s, and the board's frame.

## Which voice a listener gets

Each sender's microphone is open for 10 s, and alert channels have priority, so no talker limit applied: a dispatcher would have been sent 100,000 frames a second.
The choice must therefore be the relay's, and the headset must apply it too, because it has two relays.

| Option | Result |
| --- | --- |
| The coordinator subscribes a session to a few channels | It does not see who speaks, so an unconscious sender would exclude one who calls for help. Not built |
| The ordinary `TalkerLimiter` with one slot: the loudest, then the earliest | Relays agree without messages. But the earliest of many is the one about to end, so a dispatcher would hear only last syllables, and a louder sender would cut a sentence. Not built |
| The headset chooses, and tells its relays | It can only choose among those that it is sent, so the relay needs a rule anyway. Kept only for the answered emergency |
| **A floor for each listener, which a channel keeps until its burst ends or a higher rank speaks** | Kept. The forwarder and the headset run the same type |

A floor depends on the order of arrival, so two relays can choose differently. The standby then sends only a burst's first frames, but would answer the headset's NACKs for
the rest. So a repair does not renew the headset's floor, which passes to the primary's choice after 200 ms. That pause between two senders is the dispatcher's missing 5%.

## A slow line

Two sites on a line of 2 Mbit/s, with 60% of crews across it, and 350 emergencies at one site within 4 s (simulator, one seed). On time, in %:

| | All | Lifts | All-call | False alarms |
| --- | --- | --- | --- | --- |
| No emergency voice | 92.4 | 89.0 | 95.3 | 0 |
| With voice, all of it priority speech | 67.6 | 51.2 | 64.1 | 50 |
| Four emergencies have priority on a line, and at most 16 offers a second are repeated | 86.4 | 91.5 | 86.5 | 0 |

Lifts and the all-call then play over 98%, partly late. I expected the repeated offers, four in an alert's first 8 s, to be most of the signalling's cost. Pacing them alone gained nothing
here (91.2, 89.5, 93.0): the late seconds are those of the presses and acknowledgements, each of which both relays send to every peer and control node. The pacing stays because it bounds
the load while thousands remain open. Sending one copy for each line is the next step.

## Groups

A group is acknowledged by the ids that the dispatcher was shown, never by the place's name, which would also silence an emergency that nobody has seen.
The place comes from the headset's last statistics, so the alert's wire format is unchanged, and it outlasts a destroyed headset. A group's row keeps its
buttons: its count changes 20 times a second, and a button that is replaced between a press and a release gets no click.

## The harness

The first run had a p99 of 1.9 s with idle relays. The scheduler drew senders with replacement, so 2,000 presses came from about 1,400 users, and a headset defers a second
press by up to 2 s while the first one's siren sounds. It now draws 2,000 different users, which is the heavier load.

With voice, the load test sized its threads from a warm-up that has no open microphone, and 28% of its timers were late. Sized from the scenario, 13% still are, so the
real processes have no valid run with 2,000 talkers yet. [The last section](#on-real-processes) has the figures. The siren's median of 32 ms is 4 ms in the simulator; I take the rest for the
coordinator's limit on wake-ups, but have not measured that.

## The console

These are from a development build on five cores of a busy machine, so they are not in the results. `console_benchmark.py large-board` did not connect its 25,000 headsets there within 150 s.

| Case | First view: median; worst, ms | From a mute's request until it is shown | Longest frame |
| --- | --- | --- | --- |
| 90,000 users on real nodes; 25,000 online, with 300 changes of presence and 100 moves a second, added to the stream in the page | 715; 834 | 66; 108 | 59 |
| `large-board` with 4,000 real headsets, across the modelled WAN | 1,596; 1,944 | 184; 306, of which the request on a new connection took 152; 237 | 67 |
| `mass-emergency`, with 2,000 open | 662 | | 33; a group's acknowledgement took 201 |

The page already met its targets in the first case, so the changes were on the control node: it finds changed presence from the difference between two session maps, instead of listing every
online user 20 times a second, and compresses the stream, whose first message has 3.3 MB. Neither gain was measured by itself.

## On real processes

`quayvox loadtest scenarios/limits/mass-emergency.toml` on 20 of one machine's 32 vCPUs, seeds 4201 to 4203, the builds in turn: 2,000 emergencies in 10 s among 2,500 headsets.
Two runs of 0.2.1 were invalid, and its harness lets about 1,400 users make the presses.

| Measure | 0.2.1 | `33698cb2` |
| --- | --- | --- |
| From a press to the dispatcher's siren, p99, ms (500) | **13,700-22,200** | 38-40 |
| On time, % (99.9) | **94.8-95.0** | 99.997-99.999 |
| False alarms (0); violations of promise 8 | **6,175-6,902; 1,294-2,382** | 0; 0 |

`limits/mass-emergency-voice` adds the 2,000 open microphones. It met its targets in the simulator, on seeds 4201 and 4202. On 32 vCPUs, **both runs of `4f390617` were invalid**, with 13% of the harness's timers late:
sirens took 46-47 ms at p99 with no false alarm or violation, but **96.8-97.2%** of other speech was on time, and **71-74%** of the crews' emergency voice (95).
