# A listener missed a move that only the talker's headset still holds

**Found by** random faults in the simulator, and an independent test on real processes.

**Symptom.** With no control majority, and relays on old disks, the listener heard nothing. On a safety-critical channel, the talker had an alarm only if he had
been online shortly before the move.

**Cause.** The relay learns the talker's new channel from her signed statement, which covers only herself. It reported that channel without the listener, and she took the report as complete.

**Fix.** A relay marks its reports on safety-critical channels while it is behind the headset's view, with no majority to supply that. The headset then sounds the
partition alarm if its view has a talker who joined after the relay's revision, and whom the report lacks. It ends when that member's statement arrives, or the relay catches up.

**No fix for the silence.** At the listener's version he is not in the new channel, and the talker has no right in the old one, so promise 2 forbids playing her on either.
His newer view needs all of his channels, which no remaining node or headset has. `recovery/listener-missed-revision` stays an expected failure.

**Cost and limits.** In that state, a later joiner who is switched off raises the alarm too. A listen-only joiner raises none, because a view names only talkers. On an ordinary
channel, the talker gets only the no-listeners cue, if no one else hears her. The listener cannot know of the move, and sees the talker leave.

**Tests.** `a_safety_critical_talker_is_warned_of_a_member_who_missed_a_move_that_no_node_holds`.

**Seen again.** At 0.2.1, random seed 689639 failed `liveness`. Two control disks were corrupt, and the only relay restarted on an old disk and got back only to version 19,
which the listener also had. The talker's move into that channel was version 23, and her headset had 25. The talker and the listener both had a member alarm.
A change of timing made that seed miss the bug, so `a_listener_that_missed_a_move_hears_its_talker_without_a_majority` in the engine's `known_issues.rs` now scripts it.
The seed then showed `false_effect` instead: three headsets that were out of reach never got a mute that every node later lost, which is promise 2's stated limit.
