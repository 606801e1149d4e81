# A move off a priority channel only joined

- **Found by:** an independent test of the console.
- **Symptom:** The console reported a move, but the crew stayed on its priority channel and still talked there.
- **Cause:** `planMove` took a user with only priority channels for one with no crew, and sent a join.
- **Fix:** A speaker always has a crew. The dialog asks for a channel to leave, also if the users are in the target already.
- **Cost:** Moving a whole crew off a priority channel needs a tick.
- **Test:** `test_moving_a_priority_crew_needs_a_decision` in `crates/console/tests/test_selection.py`.
