# A removed relay kept changes from being in effect

**Found by** an independent test of the core on real processes. `--wait` exited with 5, and named a headset that the relay had
served when it crashed.

**Cause.** The evidence never dropped that relay's sessions.

**Fix.** It drops those of each relay that is neither in the topology nor reporting.

**Test.** `the_sessions_of_a_removed_relay_delay_no_change` in `crates/control/src/effect/tests.rs`.
