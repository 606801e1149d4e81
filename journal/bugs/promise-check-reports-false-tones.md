# The promise check reported two tones that it had probably misread

**Found by** a run of `tools.promise_check` with seed 44002 on a saturated host; seed 44001 had no violation.

**Symptom.** One listener seemed to play an unrouted talker for 120 ms. Another seemed to play 0.34 s old speech in the run's last window.

**Cause.** Inferred from the record by two readers, and not reproduced. The first talker's last burst had ended 19 s earlier, and the listener reported none. Probably another talker's [decoder, which had just started, rang](decoder-start-mimics-old-audio.md) at that frequency. A first guess, a harmonic of 800 Hz, was wrong: three other listeners played that tone without it.
The second came while the tool read the audit log, after it had stopped recording its own stalls; all listeners' tones pause then. A headset drops output above 100 ms of pipe backlog, so a stalled reader dates old samples as new.

**Fix.** Open. The checks are unchanged, so such a run exits with 1.

**Tests.** None.
