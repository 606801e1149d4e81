# A lone-worker interval that followed a badge went to the wrong holder

**Found by** an independent test of the clients.

**Symptom.** `lone-worker` between a sign-in's `done` and its view was confirmed, and then reset. On a vacant device, `lone-worker off`
stopped the timer for all later holders.

**Cause.** The applied view alone decided whose setting it was.

**Fix.** An interval or a talk mode that is set during a sign-in belongs to that badge's owner. The next badge, a sign-out or a failure ends that.

**Cost and limits.** The view still resets a volume, because `volume up` is relative to the previous holder's. A restart before the view resets the interval.

**Tests.** `the_settings_that_follow_a_badge_belong_to_its_owner_only` in `crates/headset/tests/engine/pooled_devices.rs`.
