# Replacing two recorders lost the recordings of a site that has none

- **Found by:** An independent test of the operator's tools.
- **Symptom:** Each backfill ended with a clean status, and then no store had that site's speech.
- **Cause:** Partners followed the present selection of remote recorders, which hashes node ids. A successor has a new id, and never asked the holder of the other copy.
- **Fix:** While any relay uses a remote recorder, all recorders are partners.
- **Other attempts:** Rejected unbuilt: copying only that site's speech, because a stored frame names no relay; and always asking all recorders, which multiplies the storage of the recommended layout.
- **Cost and limits:** In such a cluster, a new disk copies every site's recordings across the lines between sites, and `node_recovering` waits for every recorder. See also [a site that gets both recorders at once](first-recorders-copy-nothing.md).
- **Test:** `recorders/replacement-loses-remote-site-recordings` in `testing/processes`.
