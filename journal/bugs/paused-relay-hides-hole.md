# A paused relay counts as the second copy of lost speech (open)

- **Found by:** The simulator's random seed 621838. It also fails on 0.2.0, and with longer runs.
- **Symptom:** Two bursts, of 18 and 19 played frames, were neither stored nor in a hole.
- **Cause:** From the stored coverage. One relay was paused from 3.56 to 5.35 s of the run, but its coverage has no gap. The other ran from 3.55 to 4.31 s and so must have forwarded both bursts, but was cut off from the recorder from 3.83 s until its restart, so none of that run's records were stored. `find_site_holes` needs two uncovered relays, and `find_single_relay_gaps` also finds nothing, because the paused relay had heard everyone when the other's earlier records ended. So a real export would have only the warning of missing records. The two talkers were each other's only listeners, and both lost power within 1.5 s, with their receipts.
- **Open:** This is [the single relay's burst](single-relay-burst-leaves-no-hole.md), with a pause as the reason for the single copy. A relay could end its coverage at a pause, which changes what it sends to recorders. No fix was tried in code.
- **Test:** `speech_that_is_lost_while_the_other_relay_is_paused_leaves_a_hole` in the simulator's `known_issues.rs`. It may fail; a change of traffic can make its seed pass with no fix.
