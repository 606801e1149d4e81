# `ctl device credentials` exited with 1 after it had revoked a unit

**Found by** an independent test of the operator's tools.

**Symptom.** With a read-only output directory, the command reported that nothing had changed. It had revoked the device's working unit, and lost the new key.

**Cause.** Only the directory's existence was checked before the request.

**Fix.** `ctl` first creates a temporary file there. If the write still fails, it exits with 4 and prints the key that fetches the same credentials.

**Tests.** `pooled_devices/unwritable-credentials-revoke-device` in `testing/processes`, which failed before.
