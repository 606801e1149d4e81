# Calls, patches and pooled devices met no random faults

- **Found by:** a review of what the fault runs cover. Neither the simulator nor `tools/promise_check` has calls, patches, emergency voice,
  pooled devices or renames, and neither restores a backup during a fault.
- **Options:** the simulator's checkers model only channels, and each would need the new routes. A case on real processes needs one small model,
  and shares no code with the product. Its seed repeats the operations and faults, but not their exact timing.
- **Test:** `testing/processes/cases/changes/random-faults.py`. Six headsets talk through about 22 operations, each with one or two kills,
  pauses or cuts. CI runs four seeds, of 90 to 105 s each.
- **Result:** no violation in 22 seeds, over 700 operations, at load averages up to 115 on 32 cores.

Each check has failed. Except in the first row, a wrapper around the program added the defect.

| Defect | Check |
| --- | --- |
| 5f9ab99, where a restore signs out a pooled device's holder | state |
| A rename also joins a user to a channel | leak |
| One headset never sends | silence |
| `ctl user list` repeats its first answer | state |
| A restore does nothing | state |
| A retry gets a new key | outcome |

**Wrong guesses.** The restore that does nothing first passed, because that seed restored before any change. A restore now always has a
change to revert. The first silences were the checker's own: an emergency's open microphone fills the pauses between its sender's bursts,
so listeners print no `talker_started` for the channel. That speech is now read from `status`.

**Not covered.** Speech is judged by events, not by decoded output. No delay is checked, so that a busy host cannot fail the run. Disks stay
intact, there is one call at a time, and each user has one headset and one ordinary channel.
