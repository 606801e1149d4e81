# Relaxing `--wait` for a pulled battery made "in effect" false

**Found by** an independent test of that change; no release had the bug. A muted talker played to a silent listener whose `leave`
had preceded the mute, and to a listener of 0.2.0 that had restarted.

**Cause.** A silent headset lagged only if it had a route with another one that lacked the change. That trusted the routes just
before the change, and the listeners' memory of it.

**Fix.** The relaxation was undone: a silent headset lags for each right that it loses.

**Failed attempt.** Keeping each headset's former channels fixed the first case only. Listeners that are older, stateless or off
cannot confirm that they have stored a mute, and nothing but its own view stops a moved headset from listening.

**Test.** `a_mute_waits_for_two_silent_headsets_whose_route_an_earlier_change_has_ended` and
`a_mute_waits_for_a_talker_who_fell_silent_without_leaving` in `crates/control/src/effect/tests.rs`.
