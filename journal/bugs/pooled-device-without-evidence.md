# Two faults of a pooled device that have no fix

**Found by** a review of the documented limits.

**Symptom.** A device that restarts with a damaged or read-only state file stays locked without a majority. One that is offline
accepts its holder's badge after a reassignment.

**Cause.** In each case, the device's inputs equal those of a run that needs the opposite answer.

**Fix.** None exists. Without a majority, a sign-out or another person's badge is recorded only in the state file. Once that is
lost, a device that kept its routes would give them to the wrong person in that run. The holder's badge cannot settle it: its
digest was in the same file, and only control nodes have the key of the badge hashes, which stays there because badge values can
be searched. A minority may lack a reassignment.

An offline device gets no message, so a reassignment changes none of its inputs. To refuse the badge, it would have to lock each
holder who presents a badge out of coverage.

**Cost and limits.** The first device fails closed; the second locks when it reconnects.

**Tests.** `a_pooled_device_with_an_unwritable_state_file_keeps_its_routes_without_a_majority` and
`a_reassigned_badge_locks_an_offline_device` are expected failures in `crates/headset/tests/engine/known_issues.rs`.

**A second reading** found that a read-only state file can still have the badge's digest. [That case is fixed](read-only-state-keeps-device-locked.md).
The argument holds for a file that is damaged, or was read-only at the sign-in, as in the expected failure.
