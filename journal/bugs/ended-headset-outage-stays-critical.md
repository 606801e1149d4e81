# An ended headset outage stayed critical

**Found by** an independent test of the latest fixes.

**Symptom.** `headsets_unreachable` stayed after the headsets had returned and powered off while the relays were cut from the control
nodes.

**Cause.** A report with no count and no reachable headset was taken for a relay's restart.

**Fix.** A relay reports whether its process has had a headset. If so, its own count holds.

**Cost and limits.** One more field in a relay's health report.

**Tests.** `a_headset_outage_ends_although_the_report_of_their_return_was_lost`, and `nodes/ended-headset-outage-stays-critical`.
