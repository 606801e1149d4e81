# `answer` stayed on an answered emergency when a delayed one sounded

**Found by** an independent test of [the fix that caused it](answer-takes-older-emergency.md).

**Symptom.** An emergency was delayed by a Wi-Fi gap, and sounded after a newer one. `answer` kept the newer one.

**Cause.** The age ranked above the arrival for all alerts.

**Fix.** The latest arrival wins. Only alerts that arrived within 1 s of it rank by age.

**Tests.** `emergencies/answer-skips-late-emergency` in `testing/processes`, which failed before.
