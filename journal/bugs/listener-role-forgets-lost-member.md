# A signaller who only listened for a time forgot a lost listener

**Found by** an independent test of the core on real processes. A listener was lost during the signaller's mute, `mode off` or
call, and no alarm sounded afterwards.

**Cause.** A headset dropped each absent member whom it did not supervise at that moment, unless it had only selected another
channel.

**Fix.** It keeps them while it has a speak right on the channel, muted or not.

**Test.** `a_speaker_who_only_listened_for_a_time_is_warned_of_a_listener_lost_meanwhile` in
`crates/headset/tests/engine/supervision.rs`.
