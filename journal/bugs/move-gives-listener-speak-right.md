# Moving a priority crew moved only its listener

**Found by** an independent test of the console.

**Symptom.** With no channel ticked, the crew stayed, and a listen-only member gained a speak right on the target.

**Cause.** A user with no crew joins the target. The dialog asked for a channel to leave only if the plan was empty.

**Fix.** It also asks if any selected speaker would stay outside the target.

**Tests.** `test_a_listener_does_not_hide_that_a_priority_crew_stays`.
