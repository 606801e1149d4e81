# An emergency during a sign-in missed the new holder's crew

**Found by** an independent test of the clients.

**Symptom.** Ben presented his badge on Anna's device in a short outage, and raised an emergency. The sign-in succeeded, but the alert was
Anna's, and his crew got no siren.

**Cause.** An alert names the holder at the press, and nothing followed the sign-in.

**Fix.** The sign-in then raises a second alert, in the new holder's name.

**Cost and limits.** The first alert keeps the previous name, and needs its own acknowledgement. At the press, the device's inputs equal those of a
badge that will be refused, where that name is right, and an alert must not wait.

**Tests.** `an_emergency_during_a_sign_in_reaches_the_new_holders_crew` in `crates/headset/tests/engine/pooled_devices.rs`.
