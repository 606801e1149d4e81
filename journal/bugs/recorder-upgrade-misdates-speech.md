# A recorder that was upgraded first misdated both copies

- **Found by:** An independent test of the fixes to recordings. The release did not have this bug.
- **Symptom:** A recorder's host clock was 90 s slow. After the upgrade of only the recorders, speech was stored 90 s early.
- **Cause:** The recorder ignored a time without `echoed_micros`, which released control nodes never send. It answered with its host clock, and released relays ignore `is_unconfirmed`.
- **Fix:** A new control node marks a time that it cannot confirm. Until it has a confirmed time, a recorder follows the median of unmarked ones, as the release does. That time stays unconfirmed, so it deletes nothing.
- **Other attempts:** Rejected unbuilt: following every unconfirmed time. One wrong control node would set both recorders, and relays would take them for two hosts that agree.
- **Cost and limits:** One optional field. Until a control node is upgraded, requests that waited for a paused recorder can shift its time, as in the release.
- **Test:** `control_nodes_of_an_earlier_release_set_only_an_unconfirmed_time` in `crates/recorder/src/machine.rs`.
