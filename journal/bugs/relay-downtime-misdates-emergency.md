# An outage of every relay misdated an emergency

**Found by** a review of the promises, and an independent test of relay restarts.

**Symptom.** An alert that was not yet logged was dated late by the outage. An acknowledged one could be answered for as much longer.

**Cause.** Ages came from monotonic clocks alone.

**Fix.** A relay stores each press by its wall clock. After a restart, headsets get that age at once, marked as unmeasured. Nodes get it after
20 s, and only if the alert was unlogged and no holder has stated a greater age. The wait is needed because the log keeps the earliest time, so a
clock that is fast after a boot would override a sender that kept running.

**Incomplete at first.** An independent test restarted the relays again within those 20 s, which cancelled the correction of an alert that had
been logged meanwhile. A pending correction is now stored.

**Cost and limits.** If no holder kept running, a relay whose clock was set forward across its restart, by under 30 days, dates the alert early by
that much. An alert that no relay had still lacks the time for which its sender was off.

**Tests.** `the_age_of_an_unlogged_alert_includes_the_time_in_which_its_relay_was_off` and the tests after it in `crates/relay/tests/relay/alerts.rs`.
