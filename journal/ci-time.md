# The time of `make test`

`make test` took 25 minutes on 32 cores, from a fresh clone. The target is 10, with no test dropped or weakened.

## Where the time went

Each stage ran in series, and so did the 60 test binaries. Each suite was then run apart, on a machine that had other work, so the
sums of durations are upper bounds.

| Suite | Tests | Sum of durations | CPU time | Longest test |
| --- | --- | --- | --- | --- |
| Rust, virtual time | 1,017 | not meaningful at idle priority | 770 s | a model check |
| Rust, real time | 510 | 1,030 s | 150 s | 57 s |
| Browser | 223 | 1,180 s | 630 s | 95 s |
| Process cases | 190 | 4,600 s | 1,140 s | 160 to 370 s |

That is 2,700 s of CPU time, or 85 s on 32 cores. The tests mostly wait, so the limit is the build plus the longest test.

## Changes

- **Concurrent stages.** Make runs the graph in `.ci/stages.mk`. Clippy, the Python packages and most libraries build beside the voice
  module, which only the console crate needs. Below 16 cores the stages run in series, as before.
- **Idle priority for virtual time.** Those tests are the only ones that fill cores, and no delay can fail them. Under `SCHED_IDLE` a
  real-time test preempts them at once. All real-time suites passed while idle-priority builds saturated their cores.
- **nextest.** `cargo test` waits for the slowest test of each binary before it starts the next. nextest has one queue, with priorities.
  The 510 real-time tests took 109 s with 10 at once on 4 cores. It costs a `cargo install` on a machine that lacks it.
- **One integration binary per crate,** 21 in place of 60. `quayvox` keeps three, because `ctl` and `headset` take 47 and 32 s to compile,
  last in the build, and one binary would put those in series. The confinement test changes its whole process, and stays apart. The gain
  of this step alone was not measured.
- **24 process cases at once, in place of 8.** Each relay pinned its threads to the first CPUs of its affinity, so the relays of
  all concurrent cases shared those. The testbed turns pinning off. 16 cases at once then passed on 4 cores.
  A thread pool starts them slowest first: xdist gives each worker at least two tests, so a second one waits behind the longest.
- **The longest case** cancels 25,100 schedules. Each cancellation copied a map of up to 10,000 ids on each node, which was over half
  of their CPU time. With a persistent map the case takes 42 s and 92 s of CPU time, in place of 161 s and 232 s at best.
  The longest case is now one of 115 s that waits for timeouts.
- **The browser tests** already had 8 workers. Their 95 s test was in the last file, and now starts first.

`make check` omits the test group `slow`. Its 1,156 tests take 170 s of CPU time.

## One testbed for the process cases

Eight fixtures of 3,854 lines became one package, and the Python in `testing/processes` went from 12,149 lines to 9,530. The 190 cases were
run before and after on one binary, and the figures that they print were compared. 24 of the 26 expected failures fail with the same
message. The other two depend on timing: `longer-route-sheds-speech` failed in 1 of 4 runs before and 0 of 4 after, and
`failover-over-1-s` had a longest gap of 1.14 s before and 0.92 s after.

Two faults of the new testbed appeared:

- A command on standard input is faster than one on a socket. A cue then had the same millisecond as the press, and its rounded-down time
  was before the press. `find_events` now allows for the rounding.
- The old delay proxy came after the firewall, and the new one comes before it, so a cut also drops packets in flight.
  `restart-lets-sign-out-override-badge` still passed, but its sign-out no longer arrived. Only the comparison of the printed figures showed that.

## Result

From a fresh clone on 32 idle cores, one run: `make test` took 343 s, against 1,471 s before. The build took 137 s of that, and the process cases, the longest stage, 198 s.
`make check` then took 29 s. Beside other work, at a load of 300, 17 real-time tests and cases failed, so the stages need an idle machine.

## Not chosen

- **tmpfs for the clusters' files** would remove the waits for `fsync`, and with them the races that those open.
- **Retries** would hide flaky tests. One that depended on the order of the browser tests was fixed instead: a site's headset outage stayed
  on the worker's cluster.
