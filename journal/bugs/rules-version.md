# Rules version 3

Several corrections change what a log entry does. A node replays its log at each start, so each is gated on the entry's
`rules_version`.

The first design wrote version 3 at once. In a rolling upgrade, a node of the previous release would then apply such an entry
under the old rules, and replay it under the new ones after its own upgrade.

A node now writes version 3 only once the state has it, or every listed control node reports it in a live heartbeat. Until then,
as while one control node is down after the upgrade, entries keep the old rules and their bugs.

Tests: `newest_rules_wait_until_every_control_node_reports_them` and `a_restore_entry_of_rules_version_2_keeps_the_backups_version`.
