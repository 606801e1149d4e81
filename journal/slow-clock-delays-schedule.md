# One slow clock delayed schedules while a control node was down

**Found by** a review.

**Symptom.** After an outage, two of three control nodes started, one of them 5 minutes behind. A due schedule did not run.

**Cause.** Two clocks have no median, so a starting node took the earlier one.

**Fix.** Relays report their clocks. They decide such a tie if at least two hosts without a control node report, and all agree with
one of the two clocks.

**Regression.** An independent test gave one site's hosts a fast time source. Its two relays reported first, and a schedule ran
20 minutes early. The agreeing hosts must now be a majority of the enrolled relays, span two sites if the relays do, and include
the site of each of the two control nodes (`evidence/first-relays-decide-clock-tie`).

**Cost and limits.** Hosts are told apart by address, so guests of one hypervisor count as several clocks. Relays therefore confirm no time for
the deletion of recordings. Without such relays the earlier clock still wins: one slow and one fast clock give the same samples.

**Tests.** `relays_decide_a_tie_only_if_several_report_and_all_agree`, and `evidence/slow-clock-delays-schedule`.
