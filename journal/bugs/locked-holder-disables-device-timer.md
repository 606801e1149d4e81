# A locked holder's interval passed to the next holder

**Found by** an independent test of the latest headset fixes.

**Symptom.** After a refused badge, `lone-worker off` disabled the timer for later holders.

**Cause.** A locked device counted as having no holder.

**Fix.** The interval is the holder's whenever an emergency would name the holder.

**Cost and limits.** None.

**Tests.** `an_interval_that_is_set_after_a_refused_badge_ends_with_the_holding` in
`crates/headset/tests/engine/pooled_devices.rs`.
