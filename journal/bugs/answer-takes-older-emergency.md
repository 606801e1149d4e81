# `answer-emergency` took an older emergency after a start

**Found by** an independent test of the clients.

**Symptom.** A dispatcher's headset started while two emergencies were open, and answered the one with the higher user id.

**Cause.** The order of delivery ranked above the age, and a relay delivers held alerts in the order of ids. Of one sender's alerts, a random one gave the age.

**Fix.** Emergencies that arrive together rank by the age of their sender's newest alert. Ranking all by age [was wrong](answer-skips-late-emergency.md).

**Tests.** `emergencies/answer-takes-older-emergency` in `testing/processes`, which failed before.
