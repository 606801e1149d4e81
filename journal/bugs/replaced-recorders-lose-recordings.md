# Losing each recorder's disk in turn lost the older recordings

**Found by** reading. A recorder with a new disk started empty and healthy. Older speech then had one copy, and none after the
second loss, even weeks later.

**Cause.** Nothing copied between recorders.

**Fix.** A new `data_dir` notes when relays first send to it, in `backfill.json`. It then asks each partner in turn for everything earlier, in pages of 30 s, newest first, back to its retention. The partner sends only verified records,
which the receiver stores and signs like any others. The position is stored after the page, so a crash repeats at most one page;
readers remove duplicates. Meanwhile, the status has `node_recovering`.

**Rejected.** A warning in `ctl node replace` came first, and misses a disk that simply fails. Copying whole files would need
their writer's key to stay verifiable through rotations. Copying through a control node would send a month of audio across a line
between sites. The oldest stored minute cannot serve as the position, because late receipts are filed under their own time.

**Cost.** A new message between recorders; a 0.2.0 partner ignores it until it is upgraded. An enrolled recorder can read the
others' records without an access record. A partner's speech of other sites is copied too.

**First version.** An independent test of this fix lost recordings in three ways. It copied only from the oldest recorder with equal sites, which
failed with a third recorder, and when another site borrowed one. And a partner answered before relays had delivered its backlog. A backfill that
could not start was also not reported. A second test found that one relay of a site cannot vouch for the others, that a dead partner or an
unenrolled relay blocked the copy, and that duplicates multiplied with each replacement. All but the last have a case in `testing/processes`.

**Test.** `a_recording_survives_the_loss_of_each_recorders_disk_in_turn`, an expected failure before;
`a_new_store_copies_each_older_record_once_across_restarts`.
