# Large changes could leave the audit log unarchived

**Found by** a review. No run showed it.

**Cause.** The archive compared the log once a second. A record that entered and left in between, or that the next large change
sealed and dropped in one step, was never seen as a segment.

**Fix.** The log hands each displaced segment to the archive, which keeps it until it is written.

**Limit.** A node that crashes in that second, after a checkpoint, lacks the file. The other nodes write it.

**Test.** `records_that_enter_and_leave_the_log_between_two_polls_are_archived`.
