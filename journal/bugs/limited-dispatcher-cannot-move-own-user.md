# A membership that a move keeps disabled Move

**Found by** an independent test of the console.

**Symptom.** A dispatcher could not move her own user, who also listened to another site's channel.

**Cause.** The toolbar required the right to change every selected channel.

**Fix.** It ignores those that a move keeps by default.

**Tests.** `test_a_retained_channel_of_another_site_does_not_block_a_move`.
