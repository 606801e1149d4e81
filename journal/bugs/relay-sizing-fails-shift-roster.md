# Automatic relay sizing failed a site dispatcher's roster, and blocked its undo

**Found by** an independent test of the operator's tools.

**Symptom.** A site with spares had grown past 2,500 users. Its dispatcher's scheduled roster was accepted, and then failed with "may not change sites or nodes". Applied by an admin, it could not be undone.

**Cause.** Sites are sized in the next large change. The site check and the inverse took the altered topology for an operation on a site or node.

**Fix.** From rules version 3, both look at the change's operations.

**Tests.** `a_change_that_resizes_a_site_needs_no_further_right_and_can_be_undone` in `crates/control/src/state/tests.rs`, which failed before.
