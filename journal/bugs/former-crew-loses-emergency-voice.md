# A relay's restart took an emergency's voice from a former crew member

**Found by** an independent test of the core on real processes.

**Symptom.** After a rolling restart of the sender's site, a member at another site who had left her crew kept the siren, but heard none of her speech.

**Cause.** A relay kept an alert's recipients only in memory, and rebuilt them from the present crew and its own headsets.

**Fix.** While an alert carries voice, relays store the users whose headsets have offered it, and send them to each newly connected peer, and to all peers when one is added.
Without that last part, the test failed now and then: a relay had restarted before the member's first offer.

**Failed attempt.** The first fix passed on all recipients, and [alerted the wrong crew](returning-relay-alerts-wrong-crew.md).

**Cost and limits.** One more trunk message and stored field, which 0.2.0 ignores, and a write when such a user is added. If every relay that knew the member loses its disk
or runs 0.2.0, only his own relays learn of him again.

**Tests.** `emergencies/former-crew-loses-emergency-voice` and `a_restart_keeps_the_recipients`.
