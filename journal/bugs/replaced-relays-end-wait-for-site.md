# Replacing a cut-off site's relays made a mute "in effect"

**Found by** an independent test of the latest fixes. The old relays still carried the talker.

**Cause.** Unenrolled relays were omitted, so the site had no lagging relay.

**Fix.** They are omitted only at a site that has an enrolled relay.

**Cost.** `--wait` can exit with 5 while a site has only unenrolled relays.

**Test.** `replaced-relays-end-wait-for-site` in `testing/processes`.
