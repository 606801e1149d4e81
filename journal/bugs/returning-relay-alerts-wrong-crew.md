# A returning relay spread an emergency to the wrong crew at every site

**Found by** an independent test of [the first fix for a former crew member's voice](former-crew-loses-emergency-voice.md), which caused it. It was never released.

**Symptom.** A relay was cut off while a user moved and then raised an emergency. On its return, her previous crew at her own, healthy site got the siren and 7 s of her microphone.

**Cause.** That relay derived the recipients from its outdated routes, and passed all of them to its peers.

**Fix.** Relays store and pass on only the users whose headsets have offered the alert.

**Limits.** The returning relay's own headsets needed [a further fix](returning-standby-alerts-former-crew.md).

**Tests.** `emergencies/returning-relay-alerts-wrong-crew`.
