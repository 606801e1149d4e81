# A partner with a full disk blocked the backfill

**Found by** an independent test of the latest fixes. Nothing was copied from any partner.

**Cause.** It waited for backlogs that it could not accept.

**Fix.** A recorder that cannot write answers at once.

**Open.** A relay that has just died still delays the copy by up to 10 minutes.

**Test.** `full-partner-blocks-backfill` in `testing/processes`.
