# Different backups forked the control group

**Found** by an independent test of the operator's tools. Nodes that restored different backups served different states, and all were healthy.

**Cause.** Every restored disk has log position (1, 1), so Raft took them for equal.

**Fix.** A poll's reply identifies the backup by revision, administration log length and digest. The newest wins, unless a node already serves another. Each other node discards its copy and receives the leader's checkpoint.

**Test.** `newest_of_different_backups_replaces_the_others`.
