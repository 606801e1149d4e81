# A moved recorder bound its old address

- **Found by:** An independent test of the operator's tools.
- **Symptom:** A restart just after `node update` left it unreachable.
- **Cause:** It had not saved the new topology, and never asked for one.
- **Fix:** It fetches the topology before it binds. A save at exit was rejected unbuilt: it misses a crash.
- **Cost and limits:** A start without reachable control nodes waits for one request timeout, while relays keep the speech.
- **Test:** `a_recorder_that_missed_its_move_starts_at_the_new_address` in `crates/quayvox/tests/headset/recording.rs`.
