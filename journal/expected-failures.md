# Open bugs as expected failures in the Rust suites

**Problem.** A review found open bugs with no test, and tests that ran only a seed that passes: the full-line test ran one seed while 12 of 32
fail, and the tests of a site's loss ran one and three while 4 of 24 fail.

**Design.** Each open bug's test asserts the correct behaviour, with a message that starts with `known issue:`. Its set-up has ordinary
assertions, so a broken set-up still fails. A deterministic case has `#[should_panic(expected = "known issue:")]`, and fails once the bug is
fixed. A case that depends on the seed runs many seeds inside `allow_failure`, in `testing/simulator/tests/integration/known_issues.rs`. It may also pass,
because any change of timing redraws the failing seeds; a violation or an invalid run still fails it. `#[ignore]` was rejected, since CI would not run it.

**Rows and tests.** The list of open bugs had grown to 94 rows, and nothing tied a row to a test: 11 rows had none, and 7 of the 23 seed tests failed on no seed, unnoticed.
Now each row names its tests, and a lint compares the two sets. About a quarter of the rows were limits that no design removes, such as those in the table below, or a bound on retention.
Their sentences moved to the features' pages. Deleting their tests would have lost the proof that each limit is real, and inverting them would have asserted the harm as correct, so they keep failing under
the mark `known limit:`. A limit that contradicts the text of a promise stays a row.

**Found on the way.** With 5% loss added to `cell-hidden`, repair left 5 to 8% of frames on time, where no repair left 78 to 81%; that is [fixed](bugs/repair-collapses-cell.md).
Hidden talkers on MCS 0 to 1 lost 0.8 to 1.2 s in a row in 3 of 24 seeds, which is [partly fixed](bugs/hidden-talkers-collide.md).

**Not reproduced at first** in small simulations: a relay's overload that outlasts its cause, a slow return after a relay stalls and restarts, and changes
that take over 5 s behind transfers. The first is since [partly fixed](bugs/nacks-sustain-overload.md). The simulator now has expected failures for busy relays, for a
restart that follows a queue, and for a mute behind a large batch.

## Cases that the present information cannot decide

| Case | Argument |
| --- | --- |
| A control node resumes from a memory snapshot | Its disk and memory equal those of a node that was only paused. With the other holder of a change down, the remaining majority cannot tell the two apart, and must serve in the second case. [Evidence from the leader and the relays](bugs/memory-snapshot-loses-change.md) now decides it where one of them runs. Otherwise it needs a counter outside the machine, such as a VM generation id, which was not tried |
| A majority reboots while a voter stays down | The converse: a reboot leaves the same evidence as a rollback, and the absent voter may hold the only copy of a change. Serving would break promise 1 |
| Two control nodes start with different clocks | One slow clock and one fast clock give the same two samples. Taking the later one would run schedules early. [Relays' clocks](bugs/slow-clock-delays-schedule.md) now break the tie, where two run |
| A directory of 0.1.0 from another cluster, with equal names and addresses | Formats 1 and 2 store no cluster id. Verifying a stored signature at the migration might decide it, and was not tried |
| A pooled device has lost its state, with no majority | Nothing on it says whether its holder had signed out, and sign-ins need a majority. A file that is only [read-only](bugs/read-only-state-keeps-device-locked.md) now accepts its holder's badge |
| A crash before a selection is stored | The restarted headset has the same state as one whose user never selected. Withholding speech until the write ends would not stop the old channel from returning. [A relay](bugs/crash-restores-previous-selection.md) now decides it, if one got the report |
| 5% loss as 40 ms outages, on site with one link | The network has 28 ms of the 60, so a frame sent early in an outage cannot be on time. Between sites there is room, and that case has a test |
| An unplugged analogue jack with no detection | The device reports nothing |
