# Expelled voters acknowledged changes

**Found** as a documented limit, and reproduced on real processes. Two voters, cut off from the third and from all relays, acknowledged a mute after the third had rebuilt the group.

**Cause.** A node needed a witness only once after its start.

**Fix.** The witness must be present: a relay that reports and hears the node, all voters, or a voter that has one of these itself. That evidence expires within 4 s. A rebuild starts only 3 s after the last leader, and after the last relay heard a missing voter, which is at least 5 s after a cut. `ctl recover --confirm` allows 8 s more for such waits.

**Cost.** A majority that lacks a voter and reaches no relay refuses requests until either returns, or an operator confirms. It cannot tell that state from an expulsion. This reverses a [decision](../control-rebuild.md).

**Test.** `running_voters_stop_serving_before_a_rebuild_without_them_ends`. `isolated_majority_serves_after_a_relays_report_or_a_confirmation` required an acknowledgement 30 s after a relay's only report, which is this bug; its relay now keeps reporting, to one node.
