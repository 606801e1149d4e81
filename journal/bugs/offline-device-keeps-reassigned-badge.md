# An offline device kept a reassigned badge for its holder's

**Found by** an independent review of the fix of
[reassigned-badge-signs-in-previous-owner](reassigned-badge-signs-in-previous-owner.md). A badge passed to another worker while
its holder's device was out of coverage. The device accepted it from its new owner, and kept the former holder's routes after it
reconnected.

**Cause.** A view with a new `badge_serial` kept the holder signed in, whether or not the badge had been read in the meantime.

**Fix.** A reading that is accepted with no reply is stored as unchecked, until a control majority has answered a request that
followed it; after an outage, two requests 5 s apart, so that the view arrives first. A new `badge_serial` before then locks the
device. The request ends call 0, which every release rejects after a read barrier and with no log entry.

**Rejected.** A real sign-in for each reading resets the volume and the selection. Repeating the reading as a sign-in after the
lock could sign the badge's new owner in on a device that its former owner wears, because the order of the reading and the
reassignment is unknown.

**Cost.** If the holder presented the badge during an outage in which it was then replaced, the device locks with its cue, and
needs the new badge. While it is cut off from the control group, it cannot know of the reassignment.

**Test.** `a_badge_that_was_replaced_during_an_outage_does_not_keep_its_holders_routes` and
`a_reading_of_a_replaced_badge_locks_the_unit_after_a_restart_too` in `crates/headset/tests/engine/pooled_devices.rs`.

**Incomplete at first.** A review found that a badge which was read before the first view needed no check.
`a_replaced_badge_that_is_read_before_the_first_view_locks_the_unit` shows it.
