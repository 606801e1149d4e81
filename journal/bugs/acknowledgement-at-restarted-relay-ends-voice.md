# An acknowledgement at a restarted relay ended the emergency's voice

**Found by** reading, after a dispatcher in an independent test once missed an emergency's voice just after her relays restarted. That run was not
repeated, so it may have had another cause.

**Symptom.** The 60 s of voice after the acknowledgement were shortened, or absent.

**Cause.** The relay's age lacked the time since its last write. A headset with an unmeasured age kept its own, greater age with the relay's
response time, which moved the acknowledgement into the past.

**Fix.** A holder that takes an acknowledgement keeps the time since that acknowledgement, as it did for measured ages.

**Test.** `an_acknowledgement_at_a_restarted_relay_keeps_the_voice`.
