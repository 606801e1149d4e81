# A talker whom a listener left out got no cue

**Found by** a reading of the code. Over 16 talkers reached a listener of several channels, or a call's other party hung up with
no control majority.

**Cause.** Only a channel's own limit and a full line sent `NotForwarded`. A hang-up reached the other party only as a change.

**Fix.** The relay's limit for one listener sends it too. So does a headset that leaves a talker out of its mix, or gets frames of
a call that it has left; relays pass that on once for each frame.

**Failed attempt.** The relay's notice alone missed talkers whom the headset's own limit left out.

**Cost.** The cue also sounds when only one overloaded listener misses the speech.

**Test.** `a_talker_whom_a_listener_of_many_channels_does_not_get_is_told_so` and
`a_caller_is_told_when_the_other_party_hangs_up_without_a_majority` in `crates/headset/tests/engine`.
