# Disks from before the first start gave a version twice

**Found by** a review. The only relay with that version was down.

**Cause.** A first start needs one relay of each site, and such disks look like one.

**Fix.** A relay stores that it has had a current control node, with the [administration log's time](rollback-loses-accounts.md).
If any reports that, the leader waits for every relay.

**Still open.** If every running relay is as old, the evidence equals that of an installation with one relay missing, which must
start.

**Test.** `rollback_to_disks_from_before_the_first_start_gives_no_version_twice` in `crates/control/src/tests/rollback.rs`. It now
runs for 2 s before the rollback, so that its mock relays have connected, and requires a refusal. The case with no such contact is
the expected failure next to it.
