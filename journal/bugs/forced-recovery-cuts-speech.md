# A forced recovery cut a safety-critical burst

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `ctl recover --confirm` ended a burst although no route had changed, and the listener got no cue.
- **Cause:** A forced recovery starts a lineage, as a restore does.
- **Fix:** See [the restore's entry](restore-cuts-burst-without-alarm.md).
- **Cost:** None.
- **Tests:** `crates/headset/tests/engine/supervision.rs`: `a_burst_continues_across_a_restore_of_the_same_right`.
