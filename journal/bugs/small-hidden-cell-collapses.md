# A cell of 12 hidden and weak headsets stays collapsed (open)

- **Found by:** The simulator's random seed 652510.
- **Symptom:** 1.4% of the speech was on time, at 91% airtime. Every headset had link alarms after the last fault, and one never reconnected: its handshakes with five running relays kept timing out. In a run of 60 s, the cell recovers about 12 s after the last fault.
- **Cause:** Not traced to datagrams. The access point has two hidden groups, 20% weak headsets, 10% frame errors and rates down to MCS 0. With no events it has 87% on time, at 36% airtime. The seed passes with one group, or with no weak headsets. The collapse is there from the first measured second, and we did not find what starts it. The headset that never reconnected had up to four handshakes open at once, so we suspect that [handshakes](../connection-storm.md) prolong it.
- **Extent:** The same schedule passes with seeds 1 to 40, with a mean of 53% on time; 0.2.0 has 52%, and also passes this seed.
- **Open:** No fix was tried.
- **Test:** `a_slow_cell_with_hidden_headsets_carries_speech_after_relay_failures` in the simulator's `known_issues.rs`. It may fail; a change of traffic can make its seed pass with no fix.
