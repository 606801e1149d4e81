# An emergency cut a burst with no cue for its listeners

**Found by** an independent test of the core on real processes. On a priority safety-critical channel, the driver got neither
speech, siren nor alarm for 10 s.

**Cause.** Supervision assumed that the channel's members get the emergency. A priority channel, or one of over 64 members, is
never a crew.

**Fix.** The talker's records mark the cut for 1.8 s. A listener who does not hold that emergency sounds the member alarm.

**Rejected.** The talker cannot decide, because its view does not give the channel's size.

**Cost.** One flag, which relays of 0.2.0 drop.

**Test.** `an_emergency_that_cuts_a_burst_gives_each_listener_the_siren_or_the_member_alarm` in
`crates/headset/tests/engine/supervision.rs`.
