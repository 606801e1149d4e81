# Emergency alerts as merged state

## Problem

An alert was a message that its sender repeated. Relays and control nodes each cached it, for 1 and 12 hours, and four per
user. Each way in which that cache differed from the truth was a fault:

- The acknowledgement went to the audience at that time, so a former crew's siren never ended.
- Acknowledgements shared a session's limit of 40 requests: of 200 sent at once, 42 applied.
- After an hour the relays had forgotten an alert that the console still showed, and ignored its acknowledgement.
- Nothing was on disk, and a control node's restart gave the alert a new time.

## Options

| Option | Result |
| --- | --- |
| Send each session its relay's whole set of open alerts | In an exhaustive model, a relay that missed the alert ends the siren |
| Commit each alert through Raft before it sounds | Needs a majority, which promise 5 rules out. Not built |
| Merge by `open < logged < acknowledged < closed`, and store until the log has it | Chosen. The model passes its 39,248 states |

## Decisions

- **An id per press.** With one id per open emergency, an acknowledgement in flight ends a second press. A person in panic
  presses many times, so presses within 2 s share one id that has *not been sent yet*. That limits the rate and loses no press.
  One acknowledgement covers the sender's earlier alerts, so a dispatcher clicks once.
- **Who floods.** If every relay forwards each change to every peer, the cost is the sum of all degrees, about 104 messages per relay
  at 1,000 relays (calculated). Here the origin and each site's distributors flood, and any other relay tells two relays of its site.
  Connections start with the whole table, and unclosed alerts are offered again at doubling intervals, which covers a distributor's crash.
- **Stale offers.** A sender who was off during the acknowledgement offers the alert as open after the relays have deleted it.
  The first design let that sound for one round trip to the control group. A relay now holds an unknown alert that is over 2 s old for
  250 to 500 ms, in which the log can answer. A fresh press is never held.
- **Trust.** A headset may restore any open alert, or nobody could end a siren whose other copies are lost. So a faulty enrolled
  headset can raise one in another user's name, once a second, up to 8 per user. An offer never ends an alert that the relay holds.
- **The crew.** No field says which channel is a crew. "All channels" sounded in every crane on a dispatch channel. "The smallest"
  picks a dispatch channel of three over a gang of six. The rule is: safety-critical channels; otherwise the smallest, preferring one with no speaking
  dispatcher; never one above 64 members.

## Limit

Ages are monotonic times. If the sender and every relay are off before the alert is committed, its logged time is late by that outage.
