# Speech that a crashed relay alone had is no hole until a receipt arrives

- **Found by:** The simulator's random seed 509537.
- **Symptom:** A played frame was neither stored nor in a hole when the run ended.
- **Cause:** One relay resumed from a pause, forwarded 8 frames, and crashed 150 ms later with its backlog. The other had just restarted and had none of them, but its records counted as the second copy. The listeners' receipts had not arrived yet: with `duration_s` at 25, 40 or 60 in place of 18, they mark the whole burst as missing, and the run passes. The scenario and the checker are unchanged.
- **Open:** This is [the single relay's burst](single-relay-burst-leaves-no-hole.md), before its receipts. No fix was tried in code. The simulator's holes also omit the export's marks for a headset that only one relay heard, so a real export may already mark this schedule.
- **Test:** `a_restarted_relay_that_hears_nobody_does_not_stand_in_for_its_partner` in `crates/evidence/tests/evidence.rs`, an expected failure. It states records like that schedule's, because a seed's outcome changes with any change of traffic.
