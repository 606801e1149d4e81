# A holder who signed in after the device's emergency missed the answer

**Found by** an independent test of the latest headset fixes.

**Symptom.** The siren repeated, but the dispatcher's speech did not play.

**Cause.** The emergency's channel had the device as a member, and not its later holder.

**Fix.** Relays add the sending device's holder to the channel.

**Cost and limits.** That holder hears the answer, and must press the emergency button again to speak.

**Tests.** `a_holder_who_signs_in_after_the_units_emergency_hears_the_answer` in `crates/headset/tests/engine/pooled_devices.rs`.
