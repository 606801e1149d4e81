# A forked version stayed until an operator restored a backup

**Found by** a review.

**Symptom.** Headsets of a relay with a second history kept views of it. The relay's restart also cleared `forked`, so the status
looked healthy.

**Cause.** Only a new lineage replaces a view of an equal version, and only an operator started one.

**Fix.** The leader starts a lineage when a relay reports a fork, or a hash that differs from the audit log's. It logs the loss, so
`data_lost` outlives any restart.

**Second fix.** An independent test found that relays which were ahead in the other history applied no mute until the group reached
their version. A fetched delta or snapshot that does not extend the log now counts as a fork too
(`relays_that_are_ahead_in_a_fork_get_a_new_lineage_at_once`, `history/fork-behind-relays-is-unreported`).

**Cost and limits.** The other history's changes stay lost. Reports are unsigned, so a faulty relay can cause one needless lineage in each
leader's term. It needs a majority, and rules version 3.

**Tests.** `relay_that_holds_a_fork_gets_a_new_lineage_to_follow`; its mock relay now reports its hash, as a real one does.
`a_relay_with_a_forked_version_applies_later_changes_and_still_reports_the_fork` required the relay's flag to stay; it now requires the
new lineage, which clears that flag, and the loss record.
