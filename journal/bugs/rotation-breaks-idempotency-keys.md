# A retry after a CA rotation was a conflict

**Found by** an independent test of the operator's tools. `token add`, `account add` and `user credentials` failed, although each
had applied. Schedules had the same fault.

**Cause.** Secrets, salts and ids are derived from the CA's key, and the fingerprint covers them.

**Fix.** After a conflict, the node tries the secrets of the other trusted CA, and of the last eight retired ones. `ca-key.pem`
keeps those as hashes, in lines before the key, and an enrolled control node gets them.

**Rejected.** One permanent secret: the thief of a control host could derive later tokens. Retired secrets in the state: backups
would hold them.

**Cost.** A real conflict with a password is hashed once for each secret.

**Test.** `testing/processes/cases/certificates/rotation-breaks-idempotency-keys.py`.
