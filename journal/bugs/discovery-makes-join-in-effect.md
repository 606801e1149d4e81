# A join was "in effect" for a dispatcher behind an isolated relay

**Found by** an independent check of clients' records against the promises.

**Symptom.** A visiting dispatcher's relay had been cut off for over 15 s. `join --wait` exited with 0, and her headset never got the view. 0.2.0 exits with 5.

**Cause.** Her headset looks for emergencies at other sites every 5 s, in sessions that get no views. Relays reported those as reachable, so control nodes took her to have moved.

**Fix.** A discovery session is reported as unreachable.

**Tests.** `changes/discovery-makes-join-in-effect` in `testing/processes`, which failed before.
