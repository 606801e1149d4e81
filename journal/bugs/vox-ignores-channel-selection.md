# Voice activation kept the old channel after a selection

**Found by** an independent test of the clients.

**Symptom.** While noise kept the detector open, speech went to the previous crew.

**Cause.** A burst keeps its channel, and only an open microphone started a new one.

**Fix.** A selection ends a voice-activated burst too. The end of a call does not, because the rest of a private sentence would reach the crew.

**Tests.** `a_voice_activated_burst_follows_a_new_selection`.
