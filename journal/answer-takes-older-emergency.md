# `answer-emergency` took an older emergency after a start

**Found by** an independent test of the clients.

**Symptom.** A dispatcher's headset started while two emergencies were open, and answered the one with the higher user id.

**Cause.** The order of delivery ranked above the age, and a relay delivers held alerts in the order of ids. Of one sender's alerts, a random one gave the age.

**Fix.** Open emergencies rank by the age of their sender's newest alert. The order of delivery only decides ties, and among acknowledged ones.

**Cost and limits.** An emergency that arrives late, after a newer one that is still open, must be named to be answered first.

**Tests.** `clients/answer-takes-older-emergency` in `testing/processes`, which failed before.
