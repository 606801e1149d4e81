# A listener has no alarm for a speaker who returns to the lift while cut off

**Found by** an independent check of clients' records against the promises.

**Symptom.** A lift's only speaker lost Wi-Fi during a call, hung up, and talked on the lift. She had the link alarm; the listen-only driver had no cue. 0.2.0 does the same.

**Cause.** Her last record said that another channel was selected, so she counted as a listener, and two listeners do not supervise each other.

**Fix.** Open. The driver's headset receives the same packets whether or not she returns to the lift, so it could only alarm in both cases.

- For another selected channel, promise 6 says that she only listens. A second reader agreed.
- For a call, that exemption does not hold: the lift stays selected, and the idle timeout returns her button by itself. An attempt reported her as a speaker during the call. She then counted as the successor of a signaller who left, which removed that alarm: `a_speaker_in_a_private_call_is_no_successor` failed. A fix needs a fifth role, which released headsets reject as malformed.

**Tests.** The expected failure `a_listener_is_warned_of_the_only_speaker_who_returns_to_the_lift_during_a_cut`.
