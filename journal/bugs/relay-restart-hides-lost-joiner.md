# After a relay's restart, a lost joiner gave no alarm for a minute

**Found by** an independent test of the fix of [relay-outage-alarms-later-joiner](relay-outage-alarms-later-joiner.md), which caused it.

**Symptom.** Workers were cut off 10 s after an orderly restart of a relay, and moved into a lift. Half gave no alarm. Beside a 0.2.0 relay, half never did.

**Cause.** The close of the drain made that relay's later reports look outdated. A relay that saw the silence first also relied on the other's report, which 0.2.0 does not send.

**Fix.** A new attachment clears the close. A relay's own silence counts once the other relay reports the user as unreachable, within 3 s.

**Cost and limits.** Members on a 0.2.0 relay get no such alarm, and beside one, another site missed one of six.

**Tests.** `a_close_before_a_reconnection_does_not_hide_a_later_loss` in `crates/headset/tests/engine/supervision.rs`. The case with 0.2.0 was run by hand on real processes.
