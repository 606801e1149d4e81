# A listener has no alarm for a speaker who returns to the lift while cut off

**Found by** an independent check of clients' records against the promises.

**Symptom.** A lift's only speaker lost Wi-Fi during a call, hung up, and talked on the lift. She had the link alarm; the listen-only driver had no cue. 0.2.0 does the same.

**Cause.** Her last record said that another channel was selected, so she counted as a listener, and two listeners do not supervise each other.

**Fix.** Open; none was built. The driver's headset receives the same packets whether or not she returns to the lift. It could only alarm in both cases, and promise 6 says that a member with another channel selected only listens. Each dispatcher who holds a lift's speak right and loses power would stop that lift.

**Tests.** The expected failure `a_listener_is_warned_of_the_only_speaker_who_returns_to_the_lift_during_a_cut`.
