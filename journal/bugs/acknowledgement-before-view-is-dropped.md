# An acknowledgement before the first view was dropped

**Found by** 3 of 30,000 random simulations: seeds 202698, 212821 and 220116.

**Symptom.** A dispatcher's restarted headset sounded an emergency. It was acknowledged, and kept sounding everywhere.

**Cause.** A relay that is not current delivers alerts before it sends a view. With no view, the engine silently ignored the acknowledgement.

**Fix.** It sends it, because the relay checks the right too. A view without that right cancels it, so that a later promotion does not apply it.

**Limit.** The `acknowledge-emergency` command still gives an error until there is a view, because its `done` would be false for a non-dispatcher.

**Test.** `an_acknowledgement_before_the_first_view_applies_only_for_a_dispatcher`.
