# After a restart, an acknowledgement ended an emergency that nobody had answered

**Found by** an independent test of the clients.

**Symptom.** With two open emergencies, a dispatcher answered Ben's, and her headset restarted. `acknowledge-emergency` then ended Anna's.

**Cause.** The answered sender was only in memory, and the fallback takes the lowest user id.

**Fix.** It is stored with the answer, in an optional field.

**Cost and limits.** The restart still returns the talk button to her channel, with `call_ended`.

**Tests.** `emergencies/restart-acknowledges-other-emergency` in `testing/processes`.
