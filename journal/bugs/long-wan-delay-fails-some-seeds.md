# At a WAN delay of 100 ms, some seeds fell below 85% on time

**Found by** CI, after a change of the pings' timing.

**Symptom.** `a_wan_delay_of_100_ms_leaves_most_frames_on_time` got 81% on its only seed, 12. Of 60 seeds, 9 were under 85% with that change, 9 before it, and 9 with 0.2.0; most gave 93%.

**Cause.** In each of the 25 seeds under 90%, a relay had taken a free line for a limited one. It then sends one copy, in batches, for over 5 s. So many frames
miss the deadline that listeners extend their delay, which is why they played late. The trunks' clocks were right.

| What limited the line | Seeds | Fix |
| --- | --- | --- |
| Reordered datagrams counted as lost | 11 | On a clear line, loss counts once more are missing than jitter can leave in flight |
| Jitter counted as a queue, in the first samples or a headset's | 5 | Until it is measured, jitter is assumed to be a quarter of the trunks' round trip, at most 60 ms |
| The same later, when the jitter's median had fallen to half by chance | 4 | The allowance follows the median's recent peak |
| Two visiting headsets' round trips differed by 40 ms (seed 12) | 4 | The threshold is at least twice that assumed jitter |
| A new trunk really lost its datagrams for 0.7 to 0.9 s | 2 | None |

One seed is in two rows.

**Result.** None of seeds 1 to 60 is under 85%, and 58 are over 91%. Seeds 61 to 140 were not used for the fix: one, 116, has 79.5%, and four more are under 88%.
Four of those five follow a new trunk's outage, probably from a duplicate connection that replaces its keys; that was not traced.

**Failed attempts.** Subtracting the reordered count from each window left 7 of 60. Allowing it once for a run of windows, not twice, left 1.

**Cost.** A clear line with much jitter shows a queue or loss later. On `wan-limited` (32 seeds, 0.5 Mbit/s), the worse of safety-critical and priority speech is 99.6% on time,
against 99.3% before. With a delay of 50 ms it is 83.7% against 83.6%, and after a fall of the capacity 82.8% against 82.6%.
Over 128 seeds of the first case, 13 are under 99%, against 14, but the worst is 84% against 91%. In that seed, 39, one relay takes a standing queue of 44 ms for a longer route, as
[before](../line-capacity.md); that is still open.

An independent test suspected a cost on a full line of 40 ms. Over 450 seeds with a p99 of 45 ms, the mean fell from 95.4% to 95.2%, and seeds under 95% rose from 120 to 147; 366 were under 99%, and now
365 are. Nearly all of that was in the first 200 seeds, so it may be chance. Without the assumed jitter, 123 are under 95%.

**Tests.** The one-seed test had been replaced after it failed, against our rule; it is restored unchanged. `a_wan_delay_of_100_ms_leaves_most_frames_on_time_on_any_seed`
requires 85% of each of seeds 1 to 12, and a mean of 90%. Without the fix, four of them fail.
