# A forked version stayed until an operator restored a backup

**Found by** a review.

**Symptom.** Headsets of a relay with a second history kept views of it. The relay's restart also cleared `forked`, so the status
looked healthy.

**Cause.** Only a new lineage replaces a view of an equal version, and only an operator started one.

**Fix.** The leader starts a lineage when a relay reports a fork, or a hash that differs from the audit log's. It logs the loss, so
`data_lost` outlives any restart.

**Later fixes** cover [relays that are ahead in the fork](fork-behind-relays-is-unreported.md), and
[a fork that has a restore](fork-with-restore-stalls-relays.md).

**Cost and limits.** The other history's changes stay lost. Reports are unsigned, so a faulty relay can cause one needless lineage in each
leader's term. It needs a majority, and rules version 3.

**Tests.** `relay_that_holds_a_fork_gets_a_new_lineage_to_follow`; its mock relay now reports its hash, as a real one does.
`a_relay_with_a_forked_version_applies_later_changes_and_still_reports_the_fork` requires the new lineage and the loss record. Despite its
name, the report that stays is the control group's: the new lineage clears the relay's flag.
