# Control nodes disagreed on an emergency's time in a rolling upgrade

**Found by** independent tests of a rolling upgrade. No release had this bug.

**Cause.** As in [crossed-call-forks-rolling-upgrade](crossed-call-forks-rolling-upgrade.md), for `is_correction`.

**Fix.** Below rules version 3, the field is ignored. The node offers the correction again until it applies.

**Test.** `only_rules_version_3_corrects_the_time_of_an_emergency`.
