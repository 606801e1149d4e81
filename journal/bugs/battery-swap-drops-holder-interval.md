# A restart replaced the holder's lone-worker interval

**Found by** an independent test of the clients.

**Symptom.** On a pooled device with `--lone-worker 3600`, a holder's confirmed `lone-worker 5` became 3600 at a restart, with no cue.

**Cause.** The option overwrote the running interval, whoever had set it.

**Fix.** While a holder's interval applies, the option sets only that of later holders.

**Cost and limits.** On a personal headset, the option still replaces the stored interval.

**Tests.** `a_holders_interval_outlasts_a_restart_that_sets_the_interval_of_the_device` in `crates/headset/tests/engine/pooled_devices.rs`.
