# Dead relays kept a headset from a running one

**Found by** an independent check of recorded histories under random faults.

**Symptom.** With two of the next site's three relays dead, headsets were still silent after 90 s. A dead site cost 4 s.

**Cause.** Only the first two relays of a site were dialled. A dead one used up the line probes, the fallback interval and the limit on attempts. The line's baseline and site discovery tried only a first relay.

**Fix.** While no session answers, `RelaySearch` probes the preferred relay, and the others if that one is silent. A relay that misses three probes while another answers is skipped, and its attempt counts towards no limit. Baseline and discovery move on to the next relay. A talker at another site pings every 330 ms, unless the line is full. A first version did not probe a relay again soon after its reply, which delayed the verdict on the others by 500 ms.

**Cost and limits.** Up to 16 probes of 12 bytes per round: five quick rounds, then two a second. For a backoff or a congested link, see [the 1 s bound](failover-over-1-s.md). A line with no baseline is dialled without a test for a queue.

**Tests.** In `failover`, the tests with `only_running_relay` and `a_visitor_finds_a_site_with_one_dead_relay`; in the simulator, `a_fallback_skips_a_dead_site`.
