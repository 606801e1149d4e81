# A recorder never copied the speech of its outage

- **Found by:** An independent test of the backfill.
- **Symptom:** A recorder returned after the relays had dropped their backlog, and reported no problem. The loss of its partner's disk then lost that speech.
- **Cause:** Only a new `data_dir` copied from its partners.
- **Fix:** A recorder keeps each relay's last batch in `gaps.json`. A skipped number, a new incarnation, a new relay, or one that is silent or no longer assigned gives a gap. Each partner is asked for it in pages, and sends records only where it has a batch of that relay within the gap. The position is stored after its page.
- **Other attempts:** Rejected unbuilt: a backfill after each start, which misses partitions and full disks; and plain backfill pages for each gap, which would transfer everything that was recorded while one relay was off.
- **Cost and limits:** A new message, which a 0.2.0 partner ignores until it is upgraded. One small synced write a minute. A restart transfers up to about 2.5 minutes of records again, and shows `node_recovering` meanwhile, and while it cannot reach a partner that it must ask. An outage before the first write of this release is not copied.
- **Tests:** `recorders/recorder-outage-leaves-single-copy` in `testing/processes`, an expected failure before; `missed_batches_are_copied_once_across_restarts` and `a_repeated_batch_or_the_restart_of_a_relay_copies_nothing` in `crates/recorder/tests/store.rs`.
