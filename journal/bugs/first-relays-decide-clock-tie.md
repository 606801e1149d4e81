# The first two relays that reported decided a clock tie

**Found by** an independent test of [an earlier fix](slow-clock-delays-schedule.md), which caused it.

**Symptom.** One control node was down, and one site's hosts were 30 minutes ahead. After a restart of the other two, a schedule ran
20 minutes early, and `clock_skew` named the correct node.

**Cause.** Any two relay hosts decided the tie, and the choice stayed after more relays contradicted it.

**Fix.** The agreeing hosts must be a majority of the enrolled relays, span two sites if the relays do, and include the site of each
of the two control nodes.

**Cost and limits.** With fewer relays in reach the earlier clock wins, so schedules can be late, but not early.

**Tests.** `relays_decide_a_tie_only_if_several_report_and_all_agree`, and `schedules/first-relays-decide-clock-tie`.
