# Undoing a foreign restore revived a revoked headset

**Found by** an independent test of the latest fixes. It had survived the foreign restore, and was revoked afterwards.

**Cause.** The stored routes held every headset, not only those that the restore removed.

**Fix.** They hold only the removed ones.

**Open.** A renamed user with no number gets no headset back (`restore-skips-renamed-users-headset`). Matching by id once gave a
headset to another person.

**Test.** `restore-revives-revoked-headset` in `testing/processes`.
