# Echo cancellation cut the last 19 ms of a burst

**Found by** a review of the documented limits.

**Symptom.** The end of the last word was not sent.

**Cause.** The release ended the burst while the filter still held those samples.

**Fix.** The burst ends once the filter has output the sample of the release, or after 50 ms without input. Feeding it silence
instead was rejected unbuilt: that would shift its input against the loudspeaker's signal.

**Cost and limits.** `burst_ended` comes up to 19 ms later. A new press, a call or an emergency within that time still cuts the
rest.

**Tests.** `an_echo_filter_sends_the_audio_before_a_release_and_none_after_it` in `crates/headset/tests/engine/talk.rs`.
