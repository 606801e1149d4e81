# A lift on a third relay was not warned of a lost joiner

**Found by** an independent test of the latest fixes.

**Symptom.** Ben was cut off, and then moved into a lift. Members whose primary relay had no session of his got no alarm, nor did other sites.

**Cause.** Each relay knew only the losses among its own sessions.

**Fix.** Presence names the users who have just fallen silent with no power-off, in a field that 0.2.0 ignores. Each relay counts that as a loss
unless it can reach the user elsewhere, and forgets it when the user is reachable again.

**Cost and limits.** A few bytes for each loss. A relay that starts learns earlier losses [only from its own site](restarted-relay-forgets-lost-joiner.md). A battery that is pulled at
another site now alarms at a join too.

**Tests.** `each_relay_reports_a_lost_joiner`, and `a_power_off_at_another_site_does_not_alarm_a_later_joiner` as a guard, in
`crates/headset/tests/engine/supervision.rs`.
