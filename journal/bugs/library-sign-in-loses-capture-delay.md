# A pooled sign-in lost the capture delay

**Found by** an independent test of devices and links.

**Symptom.** With the C library, the first burst after a sign-in lost 60 ms.

**Cause.** The sign-in replaced the whole uplink. That also lost whether it stamps its site.

**Fix.** It replaces only the stream.

**Tests.** `a_sign_in_keeps_the_capture_delay`.
