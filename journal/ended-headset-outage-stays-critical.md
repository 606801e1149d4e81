# An ended headset outage stayed critical

**Found by** an independent test of the latest fixes. The headsets returned and powered off while the relays were cut from the
control nodes.

**Cause.** A report with no count and no reachable headset is taken for a relay's restart.

**Fix.** None yet.

**Test.** `ended-headset-outage-stays-critical`, an expected failure.
