# An orderly power-off abandoned an emergency

**Found by** an independent test of the clients.

**Symptom.** A headset that was stopped just after the press, during an outage of 50 ms, exited before any relay had the alert.

**Cause.** A power-off waited only for a sign-out and a departure.

**Fix.** It also waits for the answer to a press or an acknowledgement.

**Cost and limits.** Such a power-off takes up to 1 s. After a longer outage, the stored alert is sent at the next start.

**Tests.** `a_power_off_waits_at_most_a_second_for_an_emergency` in `crates/headset/tests/engine/races.rs`.
