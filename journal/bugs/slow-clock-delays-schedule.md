# One slow clock delayed schedules while a control node was down

**Found by** a review.

**Symptom.** After an outage, two of three control nodes started, one of them 5 minutes behind. A due schedule did not run.

**Cause.** Two clocks have no median, so a starting node took the earlier one.

**Fix.** Relays report their clocks. They decide such a tie if at least two hosts without a control node report, and all agree with
one of the two clocks.

**Regression.** [The first two relays decided the tie](first-relays-decide-clock-tie.md), even if they shared a wrong time source.

**Cost and limits.** Hosts are told apart by address, so guests of one hypervisor count as several clocks. Relays therefore confirm no time for
the deletion of recordings. Without such relays the earlier clock still wins: one slow and one fast clock give the same samples.
No rule on those samples is right in both cases. Refusing to decide would be late too, and the later clock would run a shift change early.

**Tests.** `relays_decide_a_tie_only_if_several_report_and_all_agree`, and `schedules/slow-clock-delays-schedule`. The open
case is the expected failure `one_slow_clock_of_two_has_no_effect_without_relays`.
