# The promise check reported two tones that it had probably misread

**Found by** a run of `tools.promise_check` with seed 44002 on a saturated host; seed 44001 had no violation.

**Symptom.** One listener seemed to play an unrouted talker for 120 ms. Another seemed to play 0.34 s old speech in the run's last window.

**Cause.** Inferred from the record, and not reproduced. The first talker had no talk channel, started no burst in the previous 12 s, and the listener reported none. Its frequency, 1,600 Hz, is twice that of a talker who was playing, 0.3 s after [a decoder had started within a burst](decoder-start-mimics-old-audio.md). The second came after the tool had stopped recording its own stalls, while it read the audit log; all three listeners' tones pause at that time.

**Fix.** Open. The checks are unchanged, so such a run exits with 1.

**Tests.** None.
