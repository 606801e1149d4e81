# A rollback left added voters with another log

**Found** by an independent test of the control group. Three of five disks rolled back to before the other two nodes existed. Those two refused every request, and a later acknowledged schedule was lost.

**Cause.** The three polled only each other, reused log indexes, and added the other two again with their longer logs.

**Fix.** The three no longer finish their verification ([why](one-old-disk-splits-group.md)). An unverified node that hears a control node which its log predates discards its log and polls again. This loses nothing: the added node's log starts after all requests of the old one.

**Rejected.** Only polling again: the old logs have a newer term by then, so they would win.

**Test.** `disks_from_before_added_voters_yield_to_those_voters`.
