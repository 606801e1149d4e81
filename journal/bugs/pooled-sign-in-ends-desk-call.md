# A pooled device's change of holder ended a call on personal headsets

**Found by** an independent test of the clients. Dora had left a pooled device signed in, and called Anna from her desk headset.
Ben's badge on that device ended the call, and Anna's open microphone returned to her crew.

**Cause.** There were two. A device hung up its holder's call whenever it locked, and `SignIn` and `SignOut` end the holder's call
in the routes, whichever headset has it.

**Fix.** A device leaves the call alone if it does not have its talk button there and the holder has a personal headset. From
rules version 3, the control group starts the call again in the same version, if the holder made or answered it on a personal
headset, or if it still rings on one. The audit log tells which headset made the request. Headsets move their talk button, and a
running burst, to the new call.

**Rejected.** Keeping the call in the editor would change what a delta does, and a relay of the previous release would compute
other routes.

**Cost.** The parties hear `call_started` again. A headset of the previous release, or one that restarts at that moment, still
returns to its channel with `call_ended`; it hears the call, and `answer` rejoins it. A call whose holder was renamed during it
ends as before.

**Test.** `a_call_on_personal_headsets_outlasts_a_change_of_a_pooled_devices_holder` in `crates/headset/tests/engine/calls.rs`.
The two tests after it guard against a call that continues wrongly.

**Changed tests.** Two tests in `crates/control/src/state/shift_tests.rs` expected a holder's call to end although a personal
headset had made it, or could answer it. The device now makes or answers those calls, and their assertions are unchanged.

**A regression.** A review found that the new call revived one which a party had hung up out of coverage, because the late hang-up
named the old id. A control node now follows that id through the audit log to the call that continues it, and a headset repeats a
hang-up until it has a reply or a view with no call. `a_hang_up_out_of_coverage_ends_the_continued_call_but_no_new_one` shows it.
A second review found that a restarted headset still played that call while there was no majority. It now hides an answered
continuation until its hang-up has a reply: `a_continued_call_stays_hung_up_after_a_restart_without_a_majority`. A continuation that
still rings looks like a new call, so it rings until then.
