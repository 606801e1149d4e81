# Facts that the log does not store

Several console faults had one cause: the answer needed a fact that no log entry holds. Control nodes of 0.2.1 and 0.3.0 share a Raft group
during an upgrade, so an entry cannot start to apply differently. Old records need the right answer too. Each fact is therefore derived on reading.

| Fact | Chosen | Rejected |
| --- | --- | --- |
| Who held a device that an operation names | Replay only sign-ins, sign-outs, revocations and removals, cached by audit segment, from the holdings of each base snapshot | A snapshot before each such record: a rebuild replays the log from its base, and a shift change has thousands of them |
| Why a session ended | Diff the snapshots in the outage's interval, and match a lost headset within 2 s | A reason in the presence record: only new relays would write it, and no relay knows the actor |
| That a change is a schedule's run | The run's idempotency key starts with `scheduled-run/ID/`, and callers may not use that prefix | The schedule's result: only the newest 200 are kept. Runs from before 0.3.0 stay unmarked |
| Which channel a timeline showed | An opaque `channel_id` that lists each id with the revision from which it applies | One id: a name can pass to another channel within the interval, and an undone removal gives a new id |
| A device's last contact during a node's downtime | Control nodes fetch each other's records, and keep the later | Raft: every report of every device would be an entry |
| Speech lost while a site has no relay | List the outage beside the on-time share | Estimate the lost frames: nobody knows who would have talked |

These were compared by reasoning; only the chosen forms were built.

## The changes in an explanation

The last five changes lost the cause behind three mutes. A quota for each kind loses it behind five joins. The list now adds, from the users' last 100
changes, the latest for each membership of either user's channels, mute, sign-in and patch. Users with fewer changes cost a scan of the whole log, as an audit
search does: 0.61 to 0.83 s in three requests, for 600,000 operations (dev profile, a loaded host). Before, only users with under five changes cost that.

## The recording right's `base_version`

It is checked against a linearizable read just before the command is submitted, and not when the entry applies, because a 0.2.1 node would ignore a new field and
diverge. That closes the window of an open dialog. From rules version 4, the entry repeats the check, for an edit that commits between the read and the entry.
