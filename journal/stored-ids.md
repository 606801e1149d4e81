# Ids in schedules, undo and playback

## Problem

Operations name users and channels. A schedule already stored the id of each name at its submission, an undo took its ids from the snapshot of its version, and a timeline had `channel_id`. But an id did not last:
the undo of a removal added the user or channel with a new one. So schedules and playback each searched the audit log for such undos, and matched the old entity to the new by name. With restores, which
had their own lineage, a schedule's search kept three lists for each name.

## Options

| Option | Result |
| --- | --- |
| Ids in the operations of the log, or replicated effects | Not built: a new stored and signed format, beside the old one that logs and 0.2.1 relays need. It fixes no open bug |
| Bind only at the submission, and take any other name as it is at the run | Rejected: a roster often names someone who does not exist yet. If that person is then added and renamed, and another gets the name, the other is moved. 0.2.1 follows the first |
| Let the state machine bind such a name in the change that first assigns it | Rejected: each change would search every pending schedule, and schedules of 0.2.1 would still need the audit log |
| **An id lasts: an undo returns it, as a restore does. Only a name that has no id yet is looked up** | Chosen |

## What is left, and why

| Module | Job |
| --- | --- |
| `name_ids.rs` | Binds names to ids at the API |
| `name_translator.rs` | Turns the ids into the names of the moment, because operations have names |
| `later_names.rs` | For a name with no id: lists the entities that have had it since, and picks the first whose naming was not reverted. It builds only the snapshots around records that change such a name, so it needs no separate fast path |
| `former_ids.rs` | The new ids that undos up to 0.2.1 gave, once for schedules and playback. Old audit records need it for as long as they are kept |
| `name_history.rs` | Audit search by former names. The log has only names, so it stays |

## What an id that returns could revive

A removal that takes a headset or a badge cannot be undone, so neither returns. An unused enrolment token did: it had been dead only because its user was absent. An undo now revokes those tokens first.
Undoing one removal twice used to add a second user if the first had been renamed; it is now a conflict.

`no_rename_reuse_or_undo_redirects_a_batch` passes three names around at random, over 200 seeds.
