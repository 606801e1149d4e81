# `lone-worker off` before the first view passed to the next holder

**Found by** an independent test of the clients. A holder restarted her device out of coverage, and turned the timer off. The next
holder had none.

**Cause.** Every interval that was set before the first view counted as the device's, because `--lone-worker` was set that way.

**Fix.** The stored view tells whether there is a holder. `--lone-worker` uses `set_device_lone_worker_interval`.

**Changed test.** `the_next_holder_gets_the_talk_mode_and_the_lone_worker_interval_of_the_device` imitated the option with the
holder's call. It uses the option's call, with the same assertions.

**Test.** `an_interval_that_a_holder_sets_before_the_first_view_ends_with_the_holding` in
`crates/headset/tests/engine/pooled_devices.rs`.
