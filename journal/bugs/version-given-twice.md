# A version was given twice after a rollback

**Found** by a review, and reproduced by an independent check of known bugs. The only relay with the newest version was down, and the rolled-back group gave that version to another change.

**Cause.** The leader waited for one relay of each site, plus 1 s, and kept the lineage.

**Fix.** It waits for every relay, and its status names the missing ones. `ctl recover --confirm` continues without them in a new lineage. A cluster's first start still needs only one relay of each site, unless a relay is ahead.

**Rejected.** Not waiting if one node kept its runtime record: that node may have been cut off during the change. A new lineage after a timeout: it loses an acknowledged change unattended.

**Cost.** A reboot looks like a rollback. So after a control majority reboots, one dead relay blocks changes until it returns or an operator confirms. Voice continues.

**Test.** `rollback_waits_for_every_relay_or_starts_a_lineage_on_confirmation`. The original reproduction required an acknowledgement while the only holder was down, which no correct group can give in that lineage; this test requires a refusal, and then the change's survival.
