# The wait of a pipe's long chunks was in no delay figure

**Found by** a reading of the code.

**Symptom.** With chunks of 250 ms, `device_delay_ms` showed no input delay.

**Cause.** The figure was the latency of the capture times, which ignores audio that is over 150 ms ahead.

**Fix.** The source reports the wait of any live writer.

**Cost and limits.** Listeners' figures still omit it: with true capture times, such frames would expire.

**Tests.** `the_latency_includes_the_wait_of_250_ms_chunks` in `crates/client/src/sound/pipe_source.rs`.
