# A timeline named a listener as at the interval's start

**Found by** an independent test of the operator's tools.

**Symptom.** A listen-only member was renamed before a burst. The receipt had the earlier name, which by then could be another person's.

**Cause.** Names come from an epoch's first snapshot, and only a speaker's rename changes the channel, which starts an epoch.

**Fix.** The rename of anyone in the audience starts an epoch.

**Tests.** `a_listener_has_the_name_of_each_time` in `crates/control-server/src/recordings/tests.rs`, which failed before.
