# A recorder rejected all replaced control nodes

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A recorder that was off during the replacements stayed unreachable.
- **Cause:** It accepts only listed control nodes, and only those sent it a topology.
- **Fix:** It fetches the topology at its start, and every 10 s while no control node is connected.
- **Cost and limits:** One control node must keep its address or DNS name.
- **Test:** `a_recorder_that_missed_its_move_starts_at_the_new_address` in `crates/quayvox/tests/headset/recording.rs` covers the fetch at the start.
