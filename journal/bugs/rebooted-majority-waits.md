# A rebooted majority waits for a voter that is down

**Found by** a review of the [recovery rules](../control-recovery.md).

**Symptom.** Two of three control nodes reboot while the third is down. They refuse changes until it starts, or an operator confirms a recovery.

**No fix keeps acknowledged changes.** Take voters A, B and C. In one run, C dies, and A and B reboot. In the other, B is cut off, A and C
acknowledge a change that no relay has yet, C dies, A's disk returns to its state before that change, and A and B reboot. A reboot removes
the runtime record, so every running node has the same disk and messages in both runs. Serving in the first loses the change in the second,
and gives its version twice. A mark of a clean shutdown rolls back with the disk. Only a counter outside the disk, such as a TPM's, or an
acknowledgement from all three voters would separate the runs; the hosts are not required to have the first, and the second would refuse
changes whenever one node is down. The same holds for [a dead relay](unenrolled-relay-blocks-reboot.md).

**Limits.** Existing routes keep carrying voice, and the status names the awaited node.

**Test.** The expected failure `a_rebooted_majority_accepts_changes_while_one_voter_stays_down`.
