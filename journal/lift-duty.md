# Who is expected on a lift

## Problem

The [echo protocol](supervision.md) proved a path, but nothing owned the list of paths to prove. The alarm regressed after each of its last three fixes.

- One cue had four state machines: a member's alarm, a departure, a cut burst, and the dropped members above 32 headsets. Event handlers edited them, so the
  result depended on whether a view, a report or a record arrived first. Five inputs wrote a member's role.
- Each relay guessed "lost or powered off?" from three maps of timestamps and 3 s windows, in memory. A relay's restart or a line's outage changed the answer.
- A headset took a relay's lost members only at its own join. So a sign-in, or a restart during another's join, missed them.
- Random handovers and faults on real processes found 13 missing alarms in 159 episodes. The README had seven rows for this one cue.
- Both relays sent every listener the whole list at each change. Two battery swaps a second on a channel of 120 left 72% of all speech on time.

## Design

**One register.** `Duty { run, is_off }` is ordered, and only its headset changes it. Relays and members keep the maximum, so no path or order of delivery matters.
A relay adds the time of the last contact, which serves one purpose: a member who never met the headset stops expecting it after 5 minutes.

**One rule** (`supervision/rule.rs`) reads the view, the list and the newest record, each in its own field. Roles are computed: whoever has the speak right is a speaker,
unless a record of the same run, under the same right, says otherwise. That sentence replaced the five writers. The alarm remembers only when a headset became
expected, and an acknowledgement of (run, cause). **A second rule** (`bursts.rs`) covers a burst with no last frame.

| Question | Options | Choice |
| --- | --- | --- |
| What orders two statements? | Ages, as alerts have: a message that waits out an outage looks newer than it is. A serial that relays assign: two relays with a live and a dying session outbid each other for 1.2 s | The headset's stored counter. A relay that is ahead says so, and the headset continues from there, as a SWIM member refutes a suspicion |
| Does a record carry the run? | Without it, "off" from a relay and a record of an unknown stream can be ordered only by arrival | Yes, one byte |
| Who holds a loss for more than 5 minutes? | Relays: every worker who ends a shift with a flat battery would alarm the next lift | Each member that met the headset. So relays keep "off" for good, or such a member would never learn of it |
| When does a second headset replace a lost one? | Never: a false alarm at the next handover, for each worker who swaps a dead unit. At once: a spare that starts on the rack hides a loss. The old rule depended on the observer's right at that instant | When it started after the loss, and has run for 15 s; and only for a member with no speak right and no unanswered alarm |
| A member who is lost on another channel? | The others cannot tell whether it selects the lift again. Always alarming sounds for each supervisor who may speak on many lifts | It alarms listen-only members if it is in a call, or the lift has no other speaker |
| Does an acknowledgement survive a restart? | It must, now that a restarted headset learns of every loss. But the member may return and fail again meanwhile | It is stored with the run, and a member starts a new run when it regains its link or its devices |

## Presence

A relay keeps each member with the serial of its last change, and each session with the serial that it was sent. A refresh compares one small summary for each
listener, and encodes each distinct message once.

On-time share of `limits/critical-120` in the simulator, which was 72% with 30 headsets per access point. The rows have different seeds, and add up.

| Change | 30 per access point | 40 per access point |
| --- | --- | --- |
| Primary only, changes only, 100 ms slots; all 120 may speak (3 seeds) | 99.85 to 99.996 | 94.9 to 97.5 |
| The scenario's 116 listeners get only its 4 speakers (20 seeds) | 99.992 or more | 96.8 at worst; 14 seeds reach 99.9 |
| Slots of 300 ms above 32 users, and 1 s for a return; all may speak (3 seeds) | not run | 99.70 to 99.96 |
| The same, as in the scenario (20 seeds) | 99.993 or more | 99.69 at worst; 15 seeds reach 99.9 |

The last two rows also have other changes to congestion and views. Three of the five seeds that miss at 40 do so with no event at all; the others get 99.83 and 99.85.
The long slots have a price: an alarm ends up to 1 s late.

## Results

The test on real processes that had found 13 missing alarms in 159 episodes found none, and no false one, in 598 with relay faults.
The model in `random_lifts.rs` passed 394 of 400 seeds. Two seeds were the hole after a refused call, below. Four were alarms 1.1 s after two of three relays crashed together, which is open:
the trunks or the headset need too long to reach the third.
After the fixes below, 449 of 450 new seeds passed; in the other, the same double crash delayed a joiner's alarm. `limits/large-critical` is at least 99.976% on time in 20 seeds, with no false alarm.

On real processes with 4 cores, `critical-120` was 99.998% and 99.995% on time. No run of it at 40 per access point, or of `large-critical`, was valid: the harness's own timers were late.

## Wrong guesses

- A stale relay's list first added any member whose record had been seen. The test of input orders failed on its fifth seed: a member who had left came back with a late record.
- A cut burst first alarmed for 10 s even after an unmute. In `wan-detour`, 2 s mutes then gave 19 of 60 headsets alarms of over 8 s. The right's return ends it, as before.
- A speaker's own call first suspended its alarms. A refused call then left a hole of 0.5 s, in 2 of 400 random seeds.
- A maximum is only as good as the counter. A headset with no stored run, behind relays that had lost their disks, stayed "off" for the members who remembered. So did an upgraded
  headset, for which another site had counted runs. Peers now return the greater pair, and a member believes a headset that it hears.
- "Off duty" first cut a burst as a state, not as a change. A speaker whose first frames overtook the list then alarmed 33 of 34 listeners.
- Replacement first applied to every member, which let a restart or a mute end an alarm that no one had acknowledged.
- An acknowledgement under the link alarm first counted as any other. The member then recovered and failed again unseen, in 1 of 360 seeds.
- A standby that sends nothing leaves its last report to be adopted at the next failover. It now withdraws that report when it first withholds a change.

## What remains

The simulator's `lift_faults.toml` had a false member alarm in 1 to 2 of 100 seeds. The one that was traced came from a relay that was cut off from the others. That is now detected sooner, but the rate was not measured again.

Headsets and relays of 0.2.1 state no duty, so a relay infers one for them, in `assume_duty`, and converts the list in `flat_lists.rs`. Both can go with that release.

## The last speaker above 32 headsets

No record says which channel a holder of the speak right has selected, so each counted as the departed speaker's successor, and the alarm was missing.

| Option | Verdict |
| --- | --- |
| Count only those who have spoken | Built and reverted: it alarmed all 33 listeners whenever the only recent talker went off shift |
| Successors announce themselves at a departure | Not built: 120 speakers would all send at once, and each pong would carry their records |
| One bit for each listener, "someone else has selected this channel" | Not built: it cannot tell whether the member who left had selected it, and it races with the departure |
| **Presence carries each headset's talk channel, and the list one flag** | Kept. Only a holder of the right who would speak elsewhere states anything, and the flag waits for the 1 s slot |

The flag lives in presence, not in the register, so it ends with the contact: a lost member counts as a speaker, as before. A new speaker is listed before it has stated
anything, so it silences the alarm at once, but ends it only after 2 s. Without that, a relief on another channel would end the alarm for good.

The flag has a cost, because the simulator's talkers select a channel for each burst. On-time share in the simulator:

| Scenario | Seeds | Before | After |
| --- | --- | --- | --- |
| `critical-120` | 12 | 99.998 | 99.997 |
| The same, all may speak | 12 | 99.996 | 99.996 |
| The same, 40 per access point | 12 | 99.977, worst 99.93 | 99.969, worst 99.87 |
| 60 headsets for 8 s, with 4 or with 60 speakers | 600 | 99.995; 1 under 99.9 | 99.994; 5 under 99.9 |

We guessed that the statement collided with a burst's first frames, and delayed it by 200 ms. That changed nothing in the last row (again 5 of 600), so the cause of those seeds is unknown.
The delay stays because it merges the steps of a channel knob.

## A relay that stops during a loss

The slots were blamed for an alarm of 2.2 s. A sweep of the stop's time, on 36 headsets, showed three delays, of which the slot was the least.

| Delay | Fix |
| --- | --- |
| A stopped relay's presence lasts 0.7 s, so that a short pause alarms no one | It ends at once for a member whom another relay has just lost |
| An idle trunk fails only after 1.45 s | The first loss starts the monitoring that speech otherwise starts: 120 ms |
| An idle headset notices its primary's stop after up to 0.9 s, and takes reports only from it | The standby sends its own, marked as a substitute |

With the first two, the worst alarm took 2.35 s; with all three, 1.81 s, at another site (27 combinations of time, relay and speech). Nothing is added on Wi-Fi unless a relay fails within
1.9 s of a loss. If both of the member's relays stop just before their timeouts, no relay starts the monitoring, and the alarm took up to 2.7 s. A shorter pause timeout was rejected: it fixes neither of the other delays, and brings back false alarms.

## Lost state

- A headset with no stored run began at run 1 each time, so an acknowledgement covered its next loss. It now states 0, and continues from the relay's register. That costs one exchange, so only a lift's members get it.
- When every relay lost its disk, no one knew of a lost headset. Expecting each unknown headset for 5 minutes would alarm for everyone who is off shift. The control nodes already hold each
  session's last report, so a starting relay fetches the duties from them.

## A presumed speaker's mute

`tools.promise_check` on a loaded host often left the talker with a lasting alarm for a listener who heard it. We suspected frozen echoes and the trunks; a trace showed that no evidence had failed.
The listener had a speak right and no microphone. After each unmute it counted as a speaker until its first record, so a mute within that time was the departure of the last other speaker, whose alarm only a successor ends.
Such a member now needs a successor only if it was lost. A real predecessor's alarm is unaffected, since a presumed speaker never ends it.

A second reading found a hole in that fix. When one change removed the speaker and took the lift below 33 headsets, no record had been due, yet the speaker counted as presumed.
That state is now taken from before the change, and whoever was heard in the last 10 s is never presumed.
