# A dead earpiece pipe was announced as a planned departure

**Found by** an independent test of the clients.

**Symptom.** With `--output - | PLAYER`, the player died during a safety-critical burst. The talker got one `member_left` and no alarm,
and the client exited with 0.

**Cause.** A broken pipe stopped the client in order, as it does a filter.

**Fix.** It is an error, so no departure is announced, and a service manager restarts the pipeline. It is ignored once a signal or `quit` has
begun the exit, because a signal to a pipeline also ends the reader.

**Cost and limits.** `--output - | head` exits with an error.

**Tests.** `audio/ended-earpiece-pipe-counts-as-planned` in `testing/processes`.
