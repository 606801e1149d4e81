# The wait of a pipe's long chunks was in no delay figure

**Found by** a reading of the code.

**Symptom.** With chunks of 250 ms, `device_delay_ms` showed no input delay.

**Cause.** The figure was the latency of the capture times, which ignores audio that is over 150 ms ahead.

**Fix.** The source reports the wait of any live writer.

**Cost and limits.** Listeners' figures still omit it. An attempt gave such chunks their true capture times, by raising `MAX_INPUT_DELAY` to 300 ms:
with 250 ms chunks on real processes, the listener then played 1 of 201 frames, in place of all. A separate field in each frame was not built.

**Tests.** `the_latency_includes_the_wait_of_250_ms_chunks` in `crates/client/src/sound/pipe_source.rs`.
