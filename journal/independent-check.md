# Independent check of the promises

The harness and the product have the same authors, so they can share a wrong assumption. An independent review, by a model,
listed the promises, recorded real clients while nodes failed, and read the riskiest code.

```sh
python -m tools.promise_check --binary target/release/quayvox --seed 1 --duration-s 100
python -m tools.promise_check.storage --binary target/release/quayvox
```

## Promises and checks

| Promise | Source in `docs/` | `check_` function |
| --- | --- | --- |
| An acknowledged change survives, and keeps its version | promises, 1 | `durability`, `read_values` |
| A key applies at most once; a refused or invalid change never applies | promises, 1 | `idempotency`, `refusals` |
| A retry gets the first result, after a rollback of each control disk too | control | `retries`, `idempotency` |
| A rejected key never applies, after such a rollback too | promises, 1 | `rejections` |
| An undo overwrites no later change to its membership or mute | api | `undo` |
| Reads are linearizable; `expected_version` holds | api | `real_time_order`, `read_values`, `preconditions` |
| Versions apply in order | promises, 1 | `view_order` |
| No muted or unrouted talker plays at the applied version | promises, 2 | `routing` |
| `--wait` succeeds only once the change is in effect | ctl | `effect` |
| A revoked headset hears nothing; a revoked token changes nothing | api | `headset_revocation`, `token_revocation` |
| A restore revives no revoked headset, token, account or session | operations | `restore` |
| Audio plays in order, and is at most 300 ms old | promises, 3 | `audio_order`, `audio_age` |
| Each route's audio starts or resumes within 1 s, and continues without a majority | promises, 4 and 5 | `audio_gaps` |
| A lost link alarms within 1 s; a lost member or microphone, or a join without one, within 2 s | headset | `warnings` |
| A headset starts, and its emergency arrives, with no control node | promises, 5 | `warnings`, `processes` |
| Nothing is acknowledged without a majority | promises, 5 | `majority` |
| `ctl` ends within 5 s | ctl | `ctl_duration` |
| A node recovers from any disk, and none exits; an empty or damaged majority waits for an operator | control | `processes`, `majority` |
| Damaged data is set aside and reported | operations | `damage_reports` |
| A mute that is in effect holds for headsets that start on a relay that lacks it | api | `audio_after_effect` |
| While a relay lags, a headset that is off prevents "in effect", and is named | api | `unconfirmed_effects` |
| Each running end is warned within 2 s of a cut, or 4 s of two-thirds loss; alarms have a cause, and end | promises, 6 | `speech_or_alarm`, `warnings`, `false_alarms`, `processes` |
| A burst uses the announced channel, which follows the talker's choice across restarts and skipped versions | promises, 7 | `selection`, `burst_audience` |
| An emergency survives its sender and the relays, ends everywhere only once acknowledged, and is on record | promises, 8 | `warnings`, `alert_lifetime`, `alert_records` |

## Method

The tool starts `quayvox dev` with 2 sites, 4 relays and 5 control nodes, and 8 `quayvox headset` processes on pipes. Each
of 4 talkers sends a tone whose frequency changes every 250 ms. Four API writers and two `ctl --wait` writers make
conflicting changes, undo them and repeat keys, and one reader queries each control node. Another client repeats acknowledged keys
of any age and recently rejected ones, and uses credentials that were revoked after the stale disks were copied.

Each run stops a minority and a majority of the control nodes, the leader included, together with one relay. It does so in
five ways: paused, or killed and restarted on an intact, rebooted, stale or empty disk. Before a majority loses its disks,
the writers wait for the relays, because the documented limit allows the loss of a change that no relay holds.
Each run also pauses a talker and a listener, stalls a microphone with and without a burst of changes, drains and restarts each
relay in turn, and ends by restoring a backup.

After each run, each check is also given a corrupted copy of the history, and must report more violations than on the
real one. All 22 do.

Not covered: packet loss, network partitions, the on-time share, a relay's internal order of versions, schedules, and five
empty control disks. Audio is resolved to 120 ms, with an allowance of 200 ms for routing and 40 ms for age, so single frames
are left to the harness. Time in which the tool itself was not scheduled is subtracted from each duration.

## Findings

Each was suspected from the code, and then reproduced by hand. The random workload alone found none of them.

| Finding | Reproduction | State |
| --- | --- | --- |
| A repeated `mute --wait` reported "in effect" while a listener still had the route: a no-op affected no headset | Pause the relays, and mute twice | Fixed in db762d7 |
| A revoked token wrote through a lagging follower, in 6 of 6 attempts | Pause a follower, revoke, send the change to it, resume it | Fixed in 1d69f58 and 50b7865; 0 of 6 |
| `token revoke` succeeded and revoked nothing | Give it the `--key` of an earlier `token add` | Fixed in 1d69f58 |
| A retry of `user revoke` exited with 1, although the first attempt had applied | Run it twice with one `--key` | Fixed |
| A user's second talking headset silenced the first, with no cue | Two credentials of one user, each with `--talk open` | Fixed in 09e22e8, except for the 1 pair in 256 whose ids share their low 8 bits |
| A relay that is behind tells a valid headset to "enrol it again"; it connects once the relay catches up | Kill the relays, issue credentials, pause the control nodes, restart the relays | Fixed; the message names both a lagging relay and a revocation |

The first two are now faults of the tool. Its first version missed both. It opened a new TLS connection, which gave the
follower time to catch up, and it resumed the relays within the detection allowance.

## Runs

Development profile, 100 s each, on a 32-vCPU AMD EPYC virtual machine with a load average near 100.

| Product | Seeds | Change attempts | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| Before the fixes | 1-3 | 17,477 | 8,906 | 0.44 s | `effect` and `token_revocation`, in each run |
| 7e69b0c, with half of the token fix | 1-4 | 13,058 | 6,640 | 0.75 s | `token_revocation`, in each run |
| 50b7865 | 1-4 | 19,801 | 10,887 | 0.52 s | None |
| 09e22e8, each fault once | 5 | 7,487 | 4,009 | 0.28 s | None |

A gap includes the detector's 120 ms and the machine's scheduling stalls, so it is an upper bound.

## Repeat at 77d7943, after the last fixes

Release profile, 100 s each, with three new seeds run concurrently. The load average rose from 21 to 84. In each run, all
17 checks also detected their corrupted history.

| Seed | Change attempts | Acknowledged | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 17 | 7,082 | 2,743 | 4,001 | 0.21 s | None |
| 4242 | 7,240 | 2,783 | 3,867 | 0.23 s | None |
| 90210 | 9,046 | 3,215 | 4,499 | 0.28 s | None |

The README's cluster commands work with WAV files in place of sound devices: each headset plays the other's tone. All 111
relative links in the README and `docs/` resolve.

Each checker, test and scenario that `docs/promises.md` names exists. They were matched to the promises by name, and not
run. Those named for promise 5 omit two of its claims:

| Needs no control node | Covered by |
| --- | --- |
| Emergency alerts | `a_muted_users_emergency_arrives_through_a_relay_crash_without_control` |
| Roaming | `testing/simulator/tests/cut_off_site.toml` |

## Review of 65f87b4, which drops the harness's 1,900 Hz tone

The check is as strict as before. It keeps 23 distinct carriers, the threshold and the checker, and each talker keeps its
carrier index. All carriers remain multiples of 100 Hz, so each stays on its neighbours' nulls. The highest moves from 2,500
to 2,600 Hz, where the detector's decimation filter has a computed gain about 1.4% lower; the threshold is a quarter of a
tone's mean amplitude. `recovers_talkers_and_phases_from_decoded_mix` detects each of the 23 after decoding, and
`detects_tone_of_talker_with_no_played_frame` passes.

## Second review

A second review checked the causal age bound (668b647), keys and revocations across a rollback (9c7c545), and the
device-fault warning (854c594). The review also ran the main commands with good and bad input, and generated unusual but legal
scenarios: 2 to 100 users, 1 to 6 relays per site, 1 to 7 control nodes, and each action and link key in combination. About
8,000 ran in the simulator, and 210 on real processes.

Violation counts found only the drift defect. Listing the runs on the reference link with under 99% on time found more.

| Finding | Reproduction | State |
| --- | --- | --- |
| After a talker's pause, its input pipe counted as a recording for good. Speech stayed 316-356 ms old, and a stalled microphone gave no warning | Pause `headset --input -` for 1.5 s under a live writer | Fixed in 69428a9 and 6648391; `audio_age` went from 1,437 violations to 0, and `warnings` from 4 to 0 |
| Loss between sites was not repaired | 5% WAN loss: 96.1% on time with 10 ms outages, and 95.3% with independent loss and one relay per site | Fixed in f15ae63: 99.75% and 99.62%. With 40 ms outages, 95.7% became 99.22% at 63cc8bf |
| Frames played up to 466 ms after capture | `clock_drift_ppm = 10000` on slow links; 16 of 500 runs | The bound now covers 1,000 ppm, and scenarios refuse more (104cc74) |
| The clock stopped during system suspend, which hides a frame's age | By reading; the test machine cannot suspend | Fixed in ae3163b; not tested in the review |
| A site's only relay restarted after 50 ms, and the longest gap was 1,080 ms; 1,900 ms with two sites | `kill_relay` with `relays_per_site = 1` | Fixed from ceebcce on: 620 and 760 ms at 63cc8bf |
| That fix kept headsets from connecting on slow links | One relay, and 80 ms of Wi-Fi delay | Fixed in 583dbe9 |
| A key applied twice | Restore, roll each control disk back, retry | Fixed in 72c3b80 |
| A restore revived a cancelled schedule | Back up, cancel, restore | Fixed in 72c3b80 |
| A rollback dropped an unused enrolment token | Mute its user first | Fixed in 72c3b80 |
| A retry of `user revoke` exits with 1 after a rollback | Roll each control disk back | Fixed in 352fbd0 if the relays return deltas; otherwise a documented limit |
| A rejected key can apply after a rollback | The same | A documented limit |
| `--input` and `--output` with one WAV file truncated it | | Now an error |
| A script that resumes `dev` and waits for `cluster.json` can read the previous run's file | Stop `dev`, start it, and poll at once | Kept, because the file's commands and token stay usable; delete the file first |

### Changed tests

| Change | Verdict |
| --- | --- |
| b3db65e expects 105 frames after a partition, not 100 | As strict: the count is still exact, and five frames are now repaired |
| 2841728 waits 250 ms before it restarts a relay | Accepted: deltas that concern no site are now deferred, and the assertions are unchanged |
| 69428a9 paced a test's single write to the input pipe | Weaker: it hid the loss of piped recordings. Restored in 6648391 |
| 583dbe9 counted only unplayed frames after a relay's restart | Weaker: late frames passed. Restored |
| 5a61299 starts test headsets once the relays have their enrolment | Accepted: the assertions are unchanged. A headset that starts sooner can still fall back to another site, with a cue |
| 4f360d5, in this tool, drops a window that spans a listener's pause | The check was wrong: seed 103 timed 22 ms from before a pause as after it. Another review found the replacement as strict |
| `seed_bugs.py` runs 6,000 seeds for "acknowledge before sync" | 1,000 seeds gave no `version_order`; 6,000 gave 10, and 22 `lost_change`. Both checkers must still fire, but on a larger sample |

### Runs after the last fixes

Release profile at 63cc8bf, 100 s each, at a load average of 50 to 65. Each of the 20 checks detected its corrupted history.

| Seed | Change attempts | Acknowledged | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 7001 | 7,833 | 2,696 | 3,658 | 0.32 s | None |
| 7002 | 5,937 | 1,383 | 2,138 | 0.89 s | None |
| 7003 | 6,903 | 2,013 | 2,829 | 0.44 s | None |
| 7004 | 9,296 | 2,058 | 3,116 | 0.60 s | None |

With seed 7002, the tool itself was not scheduled for 10.9 s in total. At the same commit, 1,200 new generated scenarios in the
simulator and 30 on real processes had no violation.

The check was repeated at a9680a1, after a further dialer fix; seed 8004 used the release profile, and the others `quick`.

| Seed | Change attempts | Acknowledged | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 8001 | 10,247 | 3,518 | 4,492 | 0.31 s | None |
| 8002 | 8,617 | 3,529 | 4,593 | 0.28 s | `effect`, twice |
| 8003 | 9,894 | 4,067 | 5,125 | 0.28 s | None |
| 8004 | 10,642 | 3,320 | 4,378 | 0.40 s | None |

In seed 8002, `--wait` succeeded while a listener had been paused for 1.08 s. The promise covers online headsets; this one
applied the changes as it resumed, and played nothing of the old route. The check was wrong, and now times a listener that has been
paused for 0.65 s from its resumption. The same recorded history then has no violation, and its corrupted copy is still detected.

An upgrade from the release before these fixes was run with a tone between two sites. A lone upgraded control node and its peers
logged each other's format versions, and the other four kept accepting changes. Upgrading the five together, and then each relay
in turn, kept an earlier key's result, and the tone's longest gap was 14 ms.

## Third review

A third review read each change after 231222e, and added the checks `rejections` and `undo`, and three faults. At 231222e, which
did not yet promise either, seed 9001 has 22 violations of `rejections`, and 4 of `warnings` for a join with a stalled microphone.

| Finding | Reproduction | State |
| --- | --- | --- |
| After a rollback, all of the last 4,096 rejected keys applied: a lagging relay's older digests evicted them | Reject 4,096 requests, kill one relay per site, reject 4,096 more, roll each control disk back, restart those relays, retry | Fixed in 37596f8 |
| An undo overwrote a later change, because only the net state was compared; 40 violations with seed 9001 | `leave`, `join`, `leave`, then undo the first | Fixed in 33bb8be |
| Paced handshakes left headsets with no standby. After a second relay crash 1 s later, the longest gap rose from 60 to 500 ms | Simulate a site of 600 headsets and 3 relays | Since 54a602a, only a relay's sessions after its first 400 wait |
| Relays that the load test restarts on shared CPUs would all pin their first worker to the same one | By reading 44cabf8 | Fixed in 86e5820 |

Seed 9001 failed in three more ways while the tool was extended:

| Result | Cause |
| --- | --- |
| A paused relay exited with no log line | The tool ran in the background, and its shell ended during the pause. A stopped `sleep` got SIGHUP in the same arrangement. The tool now reports exit statuses |
| A revoked token's key applied | The new code repeated that key with the valid token, and keys belong to one actor |
| Gaps of 1.00 s at 52bccb1, and of 1.25 s at 231222e | Probably builds on the same cores, at a load average of up to 50. The first preceded any fault, and all 16 routes degraded together. Run concurrently, the two commits played 6,750 and 6,603 windows of the fixed route. The limit is unchanged |

### Changed tests and methods

| Change | Verdict |
| --- | --- |
| a2323a5 replaced the soak's ratio on disk use with budgets | As strict for leaks, but fitted to the run that had failed. cd1635b restores the ratio beside them |
| 2edf441 gives each benchmark thread one socket | Accepted: it applies to each server, each payload is still checked, and the kernel still timestamps arrivals. Earlier figures are not comparable |
| 10d3580 tunnels headset datagrams between load workers | Accepted: its delay and loss count against the product. Relays send those datagrams to loopback, so a network card's cost is not measured |
| d6abdcc removes the tests of input shedding, with the mechanism | As strict: `overload.rs` asserts the same precedence of priority channels, and that deferred input expires |
| 58d6ab7 no longer lets test headsets wait for their relays | Stricter: it reverts 5a61299 |
| de823f7 dropped Mumble and the bare loop from the mix, and sustained a load for 2 s, not 3 | Weaker. Both are restored in 5a12229; other runs stay at 2 s, and the mix omits `af_xdp` |
| 0b40996 holds a benchmark client's timers while its shared socket has a backlog | Accepted: real headsets share no socket. It lowers the number of NACKs that the relay handles |
| ff182ab expects the first mesh copy after a pause at once | As strict: the counts are still exact, and the second copy must still wait |
| 54a602a tests paced handshakes with 1,050 headsets, not 450 | As strict: the assertions are unchanged |

A later first NACK on a lossless path (94aa1e8) was suspected of losing frames on nearly clean links. It did not: with 400 simulated
headsets and 0 to 1% loss, each pair was on time before and after it.

### Runs at 8a74ed6

Release profile, run concurrently on 28 vCPUs with no builds, for 119 to 129 s each. Each of the 22 checks detected its corrupted history.

| Seed | Change attempts | Acknowledged | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 9001 | 8,211 | 3,382 | 4,413 | 0.32 s | None |
| 9101 | 8,052 | 3,150 | 4,074 | 0.64 s | None |
| 9102 | 9,181 | 3,291 | 4,351 | 0.48 s | None |
| 9103 | 8,176 | 3,304 | 4,266 | 0.44 s | None |
| 9104 | 8,822 | 3,467 | 4,392 | 0.45 s | None |
| 9105 | 8,669 | 3,404 | 4,285 | 0.44 s | None |

The first two findings no longer reproduce, and `simulate --random 3000` has no failure. `tools/seed_bugs.py` needed no update, and the
simulator's checkers detected all 9 of its bugs.

## Fourth review

A fourth review, by a model that wrote none of the code, read the product and test changes from e50e9ec to a1d8909, and added
`tools.promise_check.storage`. It fails a database with a file size limit, and an archive with a regular file in place of its
directory; no file system was really full.

| New promise | Check |
| --- | --- |
| A node with an overdue archive refuses changes, serves reads, runs schedules, and resumes by itself | `failing_leader_archive`, `failing_archives` |
| No audit record is lost, across a restart, a large change, or a move of the archive's files | `failing_archives`, `large_change_with_failing_archives` |
| A control node with a failing database refuses changes; clients fail over, and voice continues | `failing_leader_database` |
| A relay with a failing database applies a mute, and restarts as recovering | `failing_relay_databases` |
| A crash leaves a compacting relay's disk current | `crashes_during_compaction`: 100 kills at random times, during about 1,200 large changes |

| Finding | Evidence | State |
| --- | --- | --- |
| After failed writes, a relay restarted as current at an old revision, and a muted talker became audible again | By reading; the check reproduces it at 65f87b4 | Fixed in ed68c1f |
| With a failing archive, one large change and a restart lost audit records | By reading; the check loses 12 of 48 versions at 65f87b4 | Fixed in 7c130c0. By reading, over 16 MiB of scheduled changes can still do so |
| A leader with an overdue archive ran no schedules, while the others accepted changes | By reading 14602d1 | Fixed in 7c130c0 |
| With every archive overdue, `ctl` refused reads and backups | The same | Fixed in 7c130c0 |
| `control_ready` stayed 1 while the node refused changes | The same | Fixed in 7c130c0 |
| Headsets avoid a drained relay for up to 4.5 s, even if it has restarted, and meanwhile have no standby | Simulated crash of the other relay 1.5, 3 and 6 s after a drain: gaps of 680, 680 and 20 ms | It predates e50e9ec. [Shortened](operations-under-load.md#a-crash-just-after-a-drain), and stated as a limit |

No test was weakened. f9353e4 changes the load test's method, and is accepted: every frame is still captured and counted. It lowers
gaps and `late_timer_percent` after a stall of over 100 ms, so those figures are not comparable with earlier ones.

### Runs at 7c130c0

Release profile, two at a time on 6 vCPUs of a shared machine. Each of the 22 checks detected its corrupted history.

| Seed | Change attempts | Acknowledged | Reads | Longest gap | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 10001 | 7,167 | 2,252 | 3,121 | 1.02 s | None |
| 10002 | 7,031 | 2,102 | 2,989 | 1.18 s | None |
| 10003 | 12,068 | 4,166 | 5,010 | 0.32 s | None |
| 10004 | 11,213 | 4,213 | 5,053 | 0.44 s | None |

In the first two runs the tool itself was not scheduled for 17 and 15 s. Without that time, their longest gaps are 0.46 and 0.82 s.

The six storage checks had no violation, nor had `simulate --random 1000 --seed 710000`. In a temporary root, `postrm purge` deleted
only the package's enable links. These load tests of `sweep` were valid, with no violation:

| Seed | Conditions | Pairs | On time | Longest gap |
| --- | --- | --- | --- | --- |
| 601 | One relay per site, a WAN of 40 ms with 1% loss, moves and mutes | 478,922 | 99.96% between sites | 20 ms |
| 602 | No Wi-Fi loss, so NACKs are paced; a relay's pause and two crashes | 605,647 | 99.9997% | 20 ms |
| 603 | 30 overlapping random events in 50 s | 1,160,913 | 93.5% | 6,060 ms |

That gap equals a network fault's duration, during which both relays of a site were also down. Later in that run, a relay's crash 3 s
after two overlapping rolling restarts gave 1,080 ms, **over promise 4's limit**; the last finding is the probable cause. A real-process
replay of only the relay faults was invalid, with 24% of its timers late. Simulated with one seed, that crash costs 1,140 ms before
these changes and 460 ms after them.

Not covered: a relay at saturation, and power loss during a compaction, which has only its unit test.

## Fifth review

A fifth review, by a model that wrote none of the code, added promises 6 to 8, "in effect" and corrupt disks: 31 checks and 31 faults. The tool now
needs only Python's standard library. A seed takes about 5 minutes, and `--shard-count` divides it. Two-thirds loss is made at the pipes, not in the
network. The tool's model of the selection was corrected twice from the product's code, so it is less independent than the rest.

Not covered by this tool: signatures, foreign directories, the talker limit, spares, two links, the WAN, key rotation and rebuilds.

| First result | Cause |
| --- | --- |
| Gaps of up to 6.2 s | The check. A talker who loses the selected channel now has none, and says so. Such intervals are excused only because `selection` verifies each against a model |
| No `member_dropped` for a joiner or a killed member | The check. Both were listen-only, and listeners do not supervise each other. The joiner is now moved, so that it speaks, and the talker must warn of both |
| A microphone pipe that delivered a third of its blocks warned no one | The product. Only consecutive underruns counted; it now keeps a deficit, as the output pipe does |
| A starting headset did not dial the only running relay in 30 s | The product. After one timeout it tried another site on each third turn, with up to 18 s between turns. Its first two fallbacks now skip that backoff |
| A restarted headset applied an older version on a lagging relay | The check. Order is promised for a running process, and the view had the newer mute |
| After each control disk rolled back, an acknowledged alert left the record, or returned 13.6 s too late | A limit, now stated: relays hold only recent alerts, and their ages. The check first took the late one for a duplicate; across such a loss it now compares counts |
| A repaired relay was shown as healthy with no disk problem | The product. Its first status could precede its first health sample |
| Gaps of 1.7 to 3.5 s after one relay's crash or return | The product, although we first blamed the busy host. A relay's pause reads as a collapsed cell, and one headset stayed `congested` for 200 s at a round trip of 0.1 ms. It then had no standby, and delayed its handshakes. Since 0d68bb6, probes end that delay. **The level still lasts, and still delays the standby** |

### Runs

Development profile, at a load average of 90 to 160. Each run has every fault, and each check detected its corrupted history.

| Commit | Seed | Acknowledged | Longest gap | Tool not scheduled | Checks with violations |
| --- | --- | --- | --- | --- | --- |
| 02e4a3e | 11001 | 8,565 | 3.47 s | 1.4 s | `audio_gaps`, and `false_alarms` for those gaps |
| 02e4a3e | 11002 | 8,094 | 0.44 s | 1.3 s | `damage_reports` |
| e119af8 | 11001 | 3,496 | 2.25 s | 22 s | `audio_gaps`, `false_alarms`; `alert_records` before its correction |
| e119af8 | 11002 | 3,363 | 2.20 s | 25 s | `audio_gaps`, `false_alarms` |
| 0d68bb6 | 11001 | 3,779 | 0.75 s | 15 s | `alert_records` before its correction |
| 0d68bb6 | 11004 | 3,767 | 2.00 s | 17 s | None; that gap is under 1 s without the stalls |

The six storage checks passed at 1b02d8b. With the narrower checkers below, `simulate --random 2000 --seed 800` passed at 0d68bb6.

### Changed tests

| Change | Verdict |
| --- | --- |
| 963ab56 excuses `false_effect` after a relay's rollback with no majority | Wider than its stated limit, and untested. Now both headsets must have missed the change |
| 0316f94, narrowed in c57218b, excuses an emergency of an unserved headset | Wider than its limit: one unserved dispatcher excused each press, and the headset need not have restarted. Both are narrowed |
| Seeds that damage a majority had no liveness phase | Weaker than promise 5. Voice is checked again, except for a user whose change could not be delivered, which 3 of 600 such seeds had. Dropping their stale disks is accepted: promise 1 states that limit |
| cdec365 corrects three tests | As strict: there are 24 actions, the array only sizes a fixture, and message tag 15 is now in use |
| Five effect tests moved to `control/src/effect/tests.rs` | Three are as strict or stricter. The inverted one asserted what the promise now forbids. A mute after a leave waits for every relay plus the 300 ms age limit, which implies the same silence |
| 44cac82 checks no tone's phase across a frame that starts late | Accepted: `unrecorded_audio` still covers each window. The delay of those frames is now known only from the record |

## The check after the last fixes

At `83c7fda`, on idle machines of 8 vCPUs: seeds 12001 and 12002 with all 31 faults, seed 12003 with relay pauses and crashes, and the six
storage checks. There were two violations.

- **An undo applied over later changes** (seed 12001). A join and a leave of the same membership committed in the 15 ms between the handler's
  read and the undo's commit. The commit compared only the present membership, which was as before. It now also searches those versions for a leave.
  Seed 12001 then ran once at `cf8bc68`, in two shards, with no violation. Each check detected its mutation in at least one shard.
  That fix was incomplete: an undo still overwrote a concurrent `join --listen-only` in 6 of 17 trials. The search now matches joins too.
- **A relay set a damaged file aside, and status did not show `disk_repaired`** (seed 12002, once). The cause is not known.

`simulate --random 100000` at the same commit:

| Checker | Seeds | Causes found in earlier failures of the same kind |
| --- | --- | --- |
| `liveness` | 1679, 5487, 7373, 8143, 9191, 20791, 22319, 29031, 65527, 65825, 67939, 75788, 82863, 89983 | A damaged control majority, where only the talker holds a revision; hidden stations that lose a whole burst |
| `false_effect` | 14402, 14986, 22856, 37455, 44607, 47723 | A relay that restarts from an older or damaged disk serves a listener that missed the change |
| Invalid: too little talk | 14551, 16215 | Not examined |

## All features together, before 0.3.0

`tools.promise_check` has no evacuation, webhook, guest, pooled device, line, roster, schedule, partition or packet loss. A model that wrote none of those features added a second recorder:

```sh
QUAYVOX=target/release/quayvox .venv/bin/python testing/processes/check_features.py --seed 1
```

It runs two sites with 3 control nodes, 4 relays in two rooms, a recorder and a bridge. The clients are 14 headsets with 5% loss each way (two guests, a pooled device, a lift, two dispatchers), a softphone, an RTP radio and a webhook receiver.
One client changes 1,000 people, and models each result: syncs, `roster --replace`, an undo and a schedule across a rename, sign-ins, and live restores. Another adds and removes accounts, tokens and schedules.
Each of 11 rounds has one fault, an evacuation, an emergency and a headset's restart; in about half of them, the acknowledgement and the all-clear come during the fault.
The faults include a cut between the sites, the loss of a room, a reboot of every control node and relay, and two rollbacks of every control disk. Each check must also report a corrupted copy of the record.

| Promise | Source in `docs/` | `check_` function |
| --- | --- | --- |
| Each acknowledged change has its result, and one version, through rollbacks and restores | promises, 1; people; rosters | `routes`, `versions` |
| No account, token or schedule is lost, and no removed one returns | promises, 1 | `records`, `final_status` |
| No unrouted talker plays after `--wait`; a restore revives no leaver's or guest's headset | promises, 2; operations | `unrouted_audio` |
| Headsets' and callers' speech has no gap over 1 s, with no majority and during a restore too | promises, 4 and 5; bridge | `audio_gaps` |
| A lift alarms within 2 s of the loss of every relay, and at no other time | promises, 6 | `lift_alarms` |
| An emergency arrives, escalates, skips guests, ends once, and stays on record | promises, 8; guests | `emergency_delivery`, `emergency_end`, `final_records`, `statuses` |
| An evacuation reaches each device and the radio, resumes after a restart, and ends only at the all-clear | promises, 9; bridge | `evacuation_start`, `evacuation_after_restart`, `evacuation_end`, `radio_evacuation` |
| A roll call has exactly the confirmations that were made, and is kept; each order is audited | evacuation | `roll_calls`, `final_records`, `evacuation_audit` |
| Each event is posted, signed, first in its order, with one id | integrations | `webhooks` |
| No process exits, and no valid command fails | | `processes` |

A build from before the relays' copy failed `final_status` and `processes`, as it should.
Not covered: the worker's page in a browser (the guests run the Linux headset), SCIM, private calls, announcements, recordings' content, two bridges, delay between sites, and the share of speech on time.
An unrouted talker shows only by its `talker_started` event or after 0.6 s of its tone, because the evacuation's sweep passes that frequency. On some seeds, no restart comes early enough for `evacuation_after_restart`.

### Findings

| Finding | State |
| --- | --- |
| After a rollback of every control disk, a roll call that had ended over a minute earlier returned empty or partial, and listed people who had confirmed as not reached | Fixed: relays [archive it](roll-call.md#after-a-rollback). The first fix lost it in a second rollback |
| A roll call's entry is on one relay, so it is lost if that disk is emptied and every control disk then rolls back | A limit, now stated. The check skips those roll calls |
| A change that only relays held at a rollback cannot be undone, because the audit log has a gap | A limit, now stated. The error is clear, and nothing changes |
| Two relays signed one all-clear 2 ms apart, and a rollback gave the audit log both | Left: each record is true. The check counts distinct summaries |
| After two rollbacks, the text of `data_lost` repeated itself | Fixed by its author |
| The manual promised an undo of each restore, which is refused if it removed a headset, guest, device or line | Fixed by its author |
| By reading: relays of two sites at one address counted as two clocks; a day without load reports could shrink a site; `--active-relays 0` kept an old measurement | Fixed by their author; not tested again |
| `tools.promise_check` aborts on seed 23281. Its first fault damages each control disk, but spares three checkpoints, so `recover --confirm` succeeds where the tool expects a request for a backup | The tool's assumption. It now continues after that success |

The changed tests of the lines' evacuation were read again. The evacuation checker is as strict: its seeded bug "a relay skips muted users" fails 19 of 150 seeds, and none fails without it.
The bridge's own check of prefixes keeps its test in `signalling.rs`, and the console's "Could not dial" has a test again.

### Final runs

At `5b74edeb` unless stated, in the development profile, on four cores of a machine with a load average of 20 to 130.

| Run | Seeds | Result |
| --- | --- | --- |
| `check_features.py` | 23283, 23284, 23285 | No violation, and each of 19 mutations is detected. Longest gap 0.28 s |
| `tools.promise_check` | 23282 | No violation, and each of 31 mutations is detected. 7,715 acknowledged attempts, longest gap 0.34 s |
| The same, continuing after that recovery | 23281 | No violation, and each of 31 mutations is detected. 13,507 acknowledged attempts, longest gap 0.40 s |
| `tools.promise_check.storage`, a few commits earlier | | No violation in six checks |
| `check_upgrade.py` from 0.2.1 | | Passed |
| `operate_under_load.py --upgrade-from` 0.2.1, with a tenth of `peak`'s headsets | 41, 42, 43 | No violation. Seed 43 was 99.98% on time, with no alarm. The others were invalid, with 54% and 1.5% of the harness's timers late, and 72% and 99.87% on time; seed 41 ran a few commits earlier |
| By hand at `296f297b`: the changelog's steps after two restores by 0.2.1, with its pending schedules, an open emergency and renames; then a rollback, and live and disk restores of its backups | | Each had the documented result, with no gap over 0.5 s in the upgrade or 0.3 s in the live restores |
| At `296f297b`, release profile: `make package`, the test of `make check-package`, and `cargo install --git` | | Passed; the emulated device first timed out with a third of a core. Both programs ran the README's commands, and the package ran those of the installation's steps 4 and 6 on 13 nodes, without systemd |
| `simulate` of the packaged `peak` for 15 s, with both programs | 77 | 99.998% on time, no violation |
| `make demo` at `296f297b` | 1 | On the saturated machine, the run was invalid, so `make` failed. Later it passed |

The upgrade and `peak` were not run at full size on real processes, because the machine had no idle cores.

### The soak and the random seeds

The soak (`867bc813`, seed 2701) had 14 vCPUs to itself, and 0.12% of its timers were late. Work at idle priority on those vCPUs, tried for 10 s, raised its threads' wait for a CPU from 2 to 283 µs, so it must have them alone.
Its three disk budgets are missed. Each disk doubled in one step and then levelled off: a control node's from 4.0 to 9.0 MB after about 20 minutes, near a large batch, and a relay's from 2.6 to 5.1 MB after about 40. The budgets
come from a soak with no large batches or evacuations. The cause was not isolated, and the budgets are unchanged.

| Build | Random seeds | Failures |
| --- | --- | --- |
| `867bc813` | 15,000 from 27000000 | 27004110 and 27013189: a confirmation still waited for its spread report when the all-clear came, and was discarded |
| `3845682b` | 6,000 from 28000000 | 28000820: a concurrent evacuation that arrived later was not covered by the wearer's confirmation |
| `708a04a2` | 3,000 from 29000000, and 12,000 from 30000000 | 30004240: a confirmation is missing. Open, and not traced |

**Wrong guess:** we first sent a new confirmation at once on a new connection. But the headset had already sent it on the dead one, so it counted as a repetition, and waited.
At `708a04a2`, `tools/measure_outage_speech.py --seed 241 --pair-count 4` gives an ESTOI of 0.949 (target 0.935), in one run.
