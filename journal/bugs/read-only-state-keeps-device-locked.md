# A pooled device with a read-only state file refused its holder's badge

**Found by** a second reading of [pooled-device-without-evidence](pooled-device-without-evidence.md).

**Symptom.** After a restart with no control majority, the device stayed locked, although its file still had the badge's digest.

**Cause.** A start on a file that may be outdated discarded the whole lock record.

**Fix.** It keeps the record, and assumes that a sign-in and a sign-out were lost. The device starts locked, and the stored badge
unlocks it only if the view still has the stored holding, user and badge serial. The first attempt failed two cases of its own test: a record that
was stored between a sign-in's reply and its view has no user or serial, and is now discarded; and a forced recovery can give the holding's
version to another user's sign-in.

**Cost and limits.** The holder presents the badge again. A file that is damaged, or was read-only at the sign-in, has no digest.

**Tests.** `the_holders_badge_unlocks_a_unit_with_a_read_only_state_without_a_majority` and
`a_read_only_state_unlocks_nothing_after_a_lost_change_of_the_holder_or_badge` in `crates/headset/tests/engine/pooled_devices.rs`;
`an_outdated_record_accepts_its_badge_only_for_the_user_and_serial_that_it_has_seen` in `crates/headset/src/device_lock.rs`.
