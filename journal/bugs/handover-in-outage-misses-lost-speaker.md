# A listener who returned from an outage had no alarm for a lost new speaker

**Found by** an independent test of [the fix that caused it](replaced-headset-alarms-at-handover.md).

**Symptom.** Two listeners lost Wi-Fi, and one got the speak right. The other returned, and had no alarm.

**Cause.** A present user did not become a speaker, and after a reconnection the view precedes the report that ends that presence.

**Fix.** That condition is removed.

**Cost and limits.** A member becomes a speaker only if it is silent when the view arrives. So listen-only members still get no alarm if the right comes within 2 s of the cut, during their own restart, or while only the member's downlink is cut. Speakers get theirs. A flag that lasts until the member's record shows the new view may fix it; that was not built.

**Tests.** `a_listener_who_returns_is_warned_of_a_lost_one_who_got_the_speak_right_meanwhile`, which failed before. The remainder is the expected failure `a_listener_is_warned_of_one_who_is_cut_off_just_before_getting_the_speak_right`.
