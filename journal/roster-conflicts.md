# A roster during a shift change

## Problem

A roster was one change with a `base_version`, which fails if any named user has changed since.
`shift-change` commits about 20 changes a second, so a 9,000-row roster could not apply. There are two
windows, and we first saw only the first:

1. From the preview to the request: seconds to minutes. A mute was a conflict. So was a move of a user
   whose row had changed nothing, because the new plan moved that user back.
2. From planning to the commit: 0.5 to 1.2 s across the WAN. A scheduled roster has this one too, and
   would have retried until the moves stopped. In two runs, 10 and 3 users were moved within it.

## Options

Only the chosen ones were built.

| Option | Verdict |
| --- | --- |
| Plan again after a conflict | Needs a second with no move |
| Hold other changes while a roster commits | Delays a mute by that second |
| Plan in the state machine | Adds 0.6 s to the Raft thread at 90,000 rows, and freezes the planner as part of the log format |
| Revert the concurrent moves first | Overwrites a dispatcher silently, and bypasses the safety confirmation |
| **Window 1: compare three ways** (`conflicts.rs`) | Only a row that asked for a change can conflict |
| **Window 2: check each operation's memberships at apply** (`merge.rs`) | Costs lookups only for users who changed |

The three-way comparison needs the preview's snapshot. Checkpoints last 30 s, and an older version means
replaying the whole audit log, so a node keeps the snapshots of its last four previews.

## The time to take effect

The first complete run took 1,127 ms to acknowledge and 1,050 ms more to take effect. We suspected the
5,000 views that the relays send. Polling the effect showed otherwise: whole sites lagged, because
their control node did not have the entry yet. It crossed each WAN hop at QUIC's minimum congestion
window. Four rosters in one run of `shift-change` each, through the API:

| Minimum window | Acknowledged (ms) | Then in effect (ms) |
| --- | --- | --- |
| 32 KiB | 1,046 to 1,231 | 366 to 849 |
| 256 KiB | 466 to 528 | 459 to 619 |

The minimum now grows with the round-trip time, up to 128 KiB. In the page, three runs took 597 to 877 ms
and then 756 to 779 ms. A 90,000-row roster, whose outcome was unknown at 32 KiB, takes 5.6 s and then
2.9 s. Compressing the entry was not tried.

The last few of 2,500 headsets add 150 to 500 ms, on Wi-Fi that loses 5% of packets.

## Undo

An undo had the same fault: its `base_version` was the undone version, so one later mute among 9,000 users blocked it. It now uses
the same two windows (`analysis/undo.rs`). The first version compared only the current snapshot with those around the undone
change. The independent check then undid a `leave` that had been reverted and deliberately repeated. So if a named user has changed
since, each later version is now replayed and compared.

## Changes that commit while another is in flight

Comparing present memberships misses an edit that was reverted, or a changed speak right, so the commit searches the audit records after its base version.

| Version of the search | What it missed |
| --- | --- |
| Separate loops for channels and memberships | The second accepted whatever lay past 10,000 records or in trimmed history, and edits under a temporary name |
| One loop, which refuses a base that it cannot reach | Two channels that swapped names: a join went to the other crew |
| Also renames of each named channel, skipped if its `changed_at` is older | A change of a channel's site, which does not advance `changed_at`. An existing test caught it |
| **That skip only for channels that the change merely names** | Nothing known |
