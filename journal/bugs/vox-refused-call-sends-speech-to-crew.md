# A refused call sent the rest of a sentence to the crew

**Found by** an independent test of the clients.

**Symptom.** With voice activation, the crew heard the caller 50 ms after the refusal.

**Cause.** `abandon_call` did not wait for a pause. A later view could also cancel such a wait.

**Fix.** It waits for a pause, as after a move. A new call, a selection (which a review found missing) or 10 s end the wait.

**Tests.** `voice_activation_waits_for_a_pause_after_a_refused_call`.
