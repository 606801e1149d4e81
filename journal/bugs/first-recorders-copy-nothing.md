# A site's first two recorders copied none of its older recordings

- **Found by:** Reading [the fix for remote sites](replacement-loses-remote-site-recordings.md).
- **Symptom:** The last site that used remote recorders got both of its own. Its older speech was lost with the remote disks.
- **Cause:** Partners follow the present topology, in which no relay uses a remote recorder any more.
- **Fix:** If a new store's first batch is not the relay's first, the relay has used other recorders. If no recorder of the site has an earlier batch, those of other sites are asked. They are copied once one shows a batch of that relay, and are given up a page before that first batch otherwise.
- **Other attempts:** Rejected unbuilt: guessing the former topology from node ids, and keeping all recorders partners for 30 days after any remote selection. Both copy every site's recordings at an ordinary replacement, which can fill a disk.
- **Cost and limits:** An optional key in `backfill.json`. Such a site also copies the other speech of those recorders. After the loss of both of a site's disks, `node_recovering` waits for every recorder's answer. The second recorder may copy only a part.
- **Open:** A relay that restarts between the addition and the recorders' start numbers its batches from 1, like one of a new site, so nothing is copied. An attempt asked the other sites whatever the first number was. It was reverted: a new installation then showed `node_recovering` at one site for as long as the recorders of another had not started.
- **Tests:** `recorders/first-recorders-copy-nothing` in `testing/processes`; `another_site_is_copied_only_if_it_alone_has_the_earlier_batches_of_a_relay` and the expected failure `another_site_is_copied_after_a_restart_of_the_relay` in `crates/recorder/tests/store.rs`.
