# Evacuations on the control nodes, and the roll call

[evacuation.md](evacuation.md) has the protocol, the relays and the headsets.

## Problem

An evacuation must start with no majority, and still be audited. Its roll call must never say that nobody is missing only because nobody reported.

## Orders

A control node checks the account's right, signs the order, and sends it to its relays. The API answers once a relay's disk or the log has it.

| Option for an order that nobody confirms | Result |
| --- | --- |
| Keep offering it, as an acknowledgement of an alert is | An isolated node would start an evacuation when its network returns, hours after the caller gave up and used another node. Not built |
| **Drop it after 3 s, and refuse it on a node that hears nobody** | Kept. The caller has an error after 1.5 s, and `ctl` tries the next node |

The id is a hash of the actor and the request's key, so each node derives the same one. A retry on another node starts no second evacuation, and a late one finds the all-clear.
An all-clear stores a hash of its key, because at first a repeated `ctl evacuation end --key` ended a later evacuation. One from the console names what its dialog showed, so it cannot end a real evacuation that began during the drill.

Two sides of a partition can each start one. They are one incident: records of one kind that are both active, or that one order ended. Overlapping times were the first idea,
but two nodes' clocks would then let a confirmation of the previous evacuation count in the next.

Clients prefer a node with a majority, which is the wrong one for a site that is cut off: it logs the start, and no device hears it. So an answer says whether its node hears the site,
and `ctl` and the console then look for one that does. The shared id makes that second request safe.

## Who is listed

| Source | Covers | Misses |
| --- | --- | --- |
| The site's staff | | Lists everyone who is off shift, and no visitor. Not built |
| The relays' sessions | Whoever is connected, and survives a control node's restart | A device whose session has expired, and every device of a relay that is down or cut off |
| **Those, and the control node's own evidence of running headsets** | Both gaps | A device that fell silent before this node started |

Without the third row, the console on the far side of a cut showed an empty roll call. A silent personal headset counts for 2 hours. That is a judgement: a person in a hold may be silent
for long, but each worker who leaves without a power-off is listed for as long. A sign-in on a pooled device is evidence of a shift, so it has no limit.

A control node learns of a silence 1.2 s late. The first version used that time, and so showed a dead headset as seen after the evacuation's start. It now subtracts the timeout, and the relay's exact time wins the merge.

Rows hold names, since a user can be removed and a restore reassigns ids. A mark is one more row, so it travels and merges as a confirmation does. At first it could not be undone, so one wrong click
took a missing person off the search. A withdrawal is now a further row with the next serial, which needed no change to the relays.
A restore keeps the running evacuations, and takes only ended ones from its backup: an active one there may have ended since, and relays offer it again if it has not.

## After a rollback

A relay deleted a roll call a minute after its end was logged, but kept the evacuation. After a rollback of every control disk, the evacuation therefore returned with an empty or partial roll call, which listed people who had confirmed as not reached.

| Option | Result |
| --- | --- |
| Keep each roll call, and send it on each new connection, as an open one is | Up to 16 roll calls to each control node after each reconnection, on lines that carry speech. Not built |
| Put them in the relays' encrypted copy | Each batch of rows would take a version during the evacuation. Not built |
| **Archive it on the relay, and reopen it when a control node announces that end again** | Kept. It needs no new message, and sends nothing in normal operation. A relay that is out of reach at that announcement does not return its entries. The first version sent it once, and lost it if the control nodes failed again before its rows were logged |

## Size

One site on real processes, with idle load-test headsets. The cluster, the headsets and Chromium shared three cores of a busy machine, so the wall times are upper bounds. One run each.

| | 2,500 entries | 12,000 |
| --- | --- | --- |
| `ctl evacuation start` | 46 ms | 58 ms |
| A status: control node's CPU time, and size | 5 ms, 0.66 MB | 33 ms, 3.0 MB |
| Its CSV file | 5 ms, 0.33 MB | 33 ms, 1.4 MB |
| A control node's CPU for one open console | 1% of a core | 6% |
| Opening the page, and its longest task | 150 ms, under 50 ms | 254 ms, 52 ms |
| A search | 42 ms | 44 ms |
| Marking everyone in one request, until the page shows it | 0.28 s | 1.2 s |
| Printing to PDF, which blocks the page | 1.2 s | 5.9 s |

Polling the status would send each console 3 MB a second, so the page has a stream of the entries that changed. Each stream still derives all entries twice a second. Sharing that among
consoles, as the board does, is the next step if a large site has more than about ten.

## Uploads

The message and the plan are in the replicated state, so every control node has them during a cut, and backups do. That limits their size, because a backup must fit into one request of 60 MiB.
A large raster is therefore reduced on the server. It is decoded whole, because a check of the header accepts a truncated file. An SVG is not sanitized: the console shows it from a `data:` URL
in an `<img>`, and the API serves it as a sandboxed attachment.

A plan is rarely drawn with north at the top, so corner coordinates would not do. The console fits a rotation, a scale and an offset to the places that have coordinates; two suffice.

Audio uses symphonia, with libopus for the voice notes and browser recordings that it cannot decode itself. A WAV file from a pipe declares no length, and ends with the same error as a truncated one;
the first version refused both. A truncated MP3 file with no encoder's tag states no length and is accepted, so the answer has the stored duration.

## Recording

Emergency and evacuation channels are always recorded. No snapshot has them, so the timeline derives them as relays do, and follows them by id like any channel. Their speech is also in
the export of each crew that heard it. The alternative, a timeline only for the implicit channel, would have left an inquiry into a crew with silence where its members heard a warning.
