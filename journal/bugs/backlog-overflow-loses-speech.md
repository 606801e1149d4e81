# Speech is lost when every recorder is away for longer than the backlog

- **Found by:** Reading the design of recording.
- **Symptom:** After about 90 s of 100 talkers with no recorder, the oldest speech becomes a marked hole.
- **Cause:** A relay keeps at most 32 MB, or an hour, of unstored batches.
- **Why a bound is needed:** An outage has no limit, and a relay's memory and disk do. At any limit the relay must either drop unstored speech or stop carrying speech, and a recorder must never delay speech. With no limit it would run out of memory, and lose the whole backlog and the live audio. Its partner has the same frames, so it would fail at the same time. A larger backlog, or one on the disk, only moves the limit; neither was built.
- **Limits:** No recorder had confirmed the dropped speech. Receipts wait on their headsets. While one recorder runs, the other later copies from it.
- **Test:** `recorders/backlog-overflow-loses-speech` in `testing/processes`, an expected failure.
