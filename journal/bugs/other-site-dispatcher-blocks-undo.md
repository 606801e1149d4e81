# Another site's dispatcher could block an undo

**Found by** an independent test of the clients. A dispatcher of one site muted a user of another, who was already muted. It was
accepted, and the undo of the real mute then conflicted.

**Cause.** The site limit checked only a change's effect, while an undo counts a repeated value as a change.

**Fix.** From rules version 3, each operation that can repeat a value is also checked by the entities that it names.

**Cost.** A limited dispatcher's batch that restates another site's values is refused.

**Test.** `site_limit_covers_an_operation_that_repeats_a_value` in `crates/control/src/state/changes.rs`.
