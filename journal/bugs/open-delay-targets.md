# Delay targets that are still missed

A review of the promises listed these. Figures are simulated means of 3 to 6 seeds. The simulator's cases have tests in its `known_issues.rs`.

## What the link does not allow

Between sites, the codec and devices take 31.5 ms of the 150, and two Wi-Fi hops 4.

| Case | Arithmetic |
| --- | --- |
| A WAN of 100 ms (p99 133) | 114.5 ms remain. The lognormal delay is below that for 86.5% of datagrams, and 98.2% of pairs of copies. At 110 ms: 63% and 86% |
| 5% loss as 40 ms outages, on site | A frame has about 24 ms to wait. An outage's remainder exceeds that with probability 0.55, on each of two hops: 94.5% at best |
| The same between sites | It has about 95 ms: 0.093, so 99.07% at best, if a repair left the instant that an outage ended. That needs continuous copies during outages, which [collapse cells](../little-slack.md). We get 98% |

## Attempts that failed

| Case | Now | Attempt |
| --- | --- | --- |
| 68 headsets with dispatch on MCS 7; 24 on MCS 1 to 2, after 3 s of loss and a relay crash | About 96%; 95% | After a collapse, batches stay on although they make frames late. Ending them 5 s after it gave 98 to 99.4%, and 96 to 98%, but fails `frequent_delays_prolong_congestion`, which requires them |
| 80 crew headsets on MCS 1 | 98% | Ending batches at any delay gave 98.7%, and cost `cell-overload` 3 points |
| 48 crew headsets beside an upload | 97% | Holds of 13 or 6 ms gained one point; 13 cost a dispatch cell 11 |
| 72 headsets restart together | 9 s to recover | With all repair off it takes 8 s, so the cause is the handshakes and first pings |

## Not attempted

- A pipe's chunks of over 150 ms are dated as they play. A recording that is written ahead looks the same, and a true date would make such frames expire.
  The talker's own figure [now includes](long-chunks-omitted-from-delay.md) the wait.
- Threads that deadlock inside ALSA's PulseAudio plugin cannot be ended from within the process. `an_alsa_plugin_that_blocks_leaks_no_threads` is the expected failure.
