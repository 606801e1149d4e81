# An emergency from behind an isolated relay had no voice, and no cue

**Found by** an independent test of [the fix for an isolated relay](isolated-last-relay-holds-emergency.md).

**Symptom.** A dispatcher at another site got the siren, but no speech passed in either direction, and she got no cue.

**Cause.** The session with the other site carries only the alert, and closes after 0.5 s. Headsets ignored the reachability of an emergency's channel, and
relays counted any other recipient as its listener.

**Fix.** For the recipients, that channel has listeners only while its sender can hear. A dispatcher who answers gets the no-listeners cue at the press, or
when the sender becomes unreachable. This also covers a sender who has lost coverage or her earpiece. A sender gets the cue if her last recipient goes while she talks.

**Limits.** No speech passes. A headset has one primary, and moving it to the other site would cut the sender off from her crew, who are nearest; that was not built.
The sender is not told that the dispatchers cannot hear her. A dispatcher on a 0.2.0 headset gets no cue.

**Tests.** `a_dispatcher_is_told_when_the_answer_to_an_emergency_cannot_reach_its_sender`, and `emergencies/isolated-emergency-has-no-voice`.
