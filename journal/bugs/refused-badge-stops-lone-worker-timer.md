# A refused badge stopped the lone-worker timer

**Found by** an independent test of the clients.

**Symptom.** After an unknown badge, a device that still had its holder never raised the emergency for inactivity.

**Cause.** The timer counted only while the device was unlocked.

**Fix.** It counts whenever an emergency would name the holder.

**Cost and limits.** A locked device that is put away with no sign-out raises the emergency, as an unlocked one does.

**Tests.** `inactivity_counts_after_a_refused_badge` in `crates/headset/tests/engine/pooled_devices.rs`.
