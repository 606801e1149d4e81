# Independent check of the promises

The harness and the product have the same authors, so they can share a wrong assumption. A reviewer who wrote neither
listed the promises, recorded real clients while nodes failed, and read the riskiest code.

```sh
python -m tools.promise_check --binary target/release/quayvox --seed 1 --duration-s 100
```

## Promises and checks

| Promise | Source in `docs/` | `check_` function |
| --- | --- | --- |
| An acknowledged change survives, and keeps its version | promises, 1 | `durability`, `read_values` |
| A key applies at most once; a refused or invalid change never applies | promises, 1 | `idempotency`, `refusals` |
| Reads are linearizable; `expected_version` holds | api | `real_time_order`, `read_values`, `preconditions` |
| Versions apply in order | promises, 1 | `view_order` |
| No muted or unrouted talker plays at the applied version | promises, 2 | `routing` |
| `--wait` succeeds only once the change is in effect | ctl | `effect` |
| A revoked headset hears nothing; a revoked token changes nothing | api | `headset_revocation`, `token_revocation` |
| Audio plays in order, and is at most 300 ms old | promises, 3 | `audio_order`, `audio_age` |
| Audio resumes within 1 s, and continues without a majority | promises, 4 and 5 | `audio_gaps` |
| Nothing is acknowledged without a majority | promises, 5 | `majority` |
| `ctl` ends within 5 s | ctl | `ctl_duration` |
| A node recovers from any disk with no operator, and none exits | control | `processes` |

## Method

The tool starts `quayvox dev` with 2 sites, 4 relays and 5 control nodes, and 8 `quayvox headset` processes on pipes. Each
of 4 talkers sends a tone whose frequency changes every 250 ms. Four API writers and two `ctl --wait` writers make
conflicting changes and repeat keys, and one reader queries each control node.

Each run stops a minority and a majority of the control nodes, the leader included, together with one relay. It does so in
five ways: paused, or killed and restarted on an intact, rebooted, stale or empty disk. Before a majority loses its disks,
the writers wait for the relays, because the documented limit allows the loss of a change that no relay holds.

After each run, each check is also given a corrupted copy of the history, and must report more violations than on the
real one. All 17 do.

Not covered: packet loss, network partitions, the on-time share, a relay's internal order of versions, emergency alerts,
and five empty control disks. Audio is resolved to 120 ms, with a 200 ms allowance for detection, so single frames are left
to the harness. Time in which the tool itself was not scheduled is subtracted from each duration.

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
| Roaming | `crates/simulator/tests/cut_off_site.toml` |

## Review of 65f87b4, which drops the harness's 1,900 Hz tone

The check is as strict as before. It keeps 23 distinct carriers, the threshold and the checker, and each talker keeps its
carrier index. All carriers remain multiples of 100 Hz, so each stays on its neighbours' nulls. The highest moves from 2,500
to 2,600 Hz, where the detector's decimation filter has a computed gain about 1.4% lower; the threshold is a quarter of a
tone's mean amplitude. `recovers_talkers_and_phases_from_decoded_mix` detects each of the 23 after decoding, and
`detects_tone_of_talker_with_no_played_frame` passes.
