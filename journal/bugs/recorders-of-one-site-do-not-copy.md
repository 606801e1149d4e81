# The recorders of one site did not copy from each other

**Found by** an independent test of the [copy to a new recorder disk](replaced-recorders-lose-recordings.md).

**Symptom.** When a site with no recorder borrowed one of them, replacing their disks in turn lost the older speech.

**Cause.** A recorder copied only from one that recorded exactly the same sites.

**Fix.** Partners need not record the same set of sites.

**Tests.** `recorders/recorders-of-one-site-do-not-copy` in `testing/processes`.
