# An emergency from behind an isolated relay has no voice

**Found by** an independent test of [the fix for an isolated relay](isolated-last-relay-holds-emergency.md).

**Symptom.** A dispatcher at another site gets the siren, but no speech passes in either direction, and she gets no cue.

**Cause.** The session with the other site carries only the alert, and closes after 0.5 s.

**Fix.** **Open, not attempted.** A headset has one primary. Moving it to the other site would cut the sender off from her crew, who are nearest.

**Tests.** `history/isolated-emergency-has-no-voice`, an expected failure.
