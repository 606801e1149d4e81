# A relay that refuses uses up the fallback interval

- **Found by:** The simulator's random seed 623071.
- **Symptom:** One headset had no relay, with its link alarm, from 8.1 to 18.7 s of the run, although the last fault ended at 9.6 s and a third site's relay served others.
- **Cause:** From a trace of its dialer. With no control majority, its own site's relay had restarted on an empty disk and its fallback site's on a corrupt one, so both refused it. The search had found the third relay by 10.0 s. But all handshakes with other sites share one interval of up to 4 s, and `refund_fallback` does not end it after a refusal. The headset dialled the refusing fallback relay at 9.7, 13.0 and 16.1 s, and the working one at 18.6 s. At 13.0 and 16.1 s the `LineSensor` was searching.
- **Not traced:** Which call dialled each time. From the code, the redial of a reset session in `replace_missing_relays` and the rotation in `connect_next_relay` both ignore refusals, and need no line test for a site with no baseline, so they take the turn while the working relay's line is still being tested.
- **Extent:** The same schedule passes with seeds 1 to 40, on 0.2.0 too. 0.2.0 also passes this seed, but its traffic differs, so that does not show whether it has the bug.
- **Fix:** The [relay table](../dormant-sessions.md) replaced that dialer, and has no shared interval. A relay that refuses is skipped until its own retry delay ends.
- **Test:** `relays_that_refuse_do_not_delay_the_fallback_to_a_third_site` in the simulator.
