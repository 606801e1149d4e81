# The repair of a second mistaken restore uses the first one's credentials

**Found by** an independent test of the restore fixes.

**Symptom.** A foreign restore was repaired with no option, and a lost badge was replaced. After a second foreign restore, the repair with `--revive-removed-users` let the lost badge sign in.

**Cause.** A repair with no option keeps its record of displaced credentials, and a later repair takes the oldest record that covers its backup.

**Fix.** Open; none was built. Dropping the older records at a foreign restore that follows another kind would lose the only own record if the same foreign backup is restored twice.

**Tests.** The expected failure `backups/second-mistake-revives-replaced-badge`.
