# Browser voice returned on another channel after a control node's crash

**Found by** an independent test of the clients. Voice restarted on another node's page, and the talk button went to the
dispatcher's first channel.

**Cause.** The headset's state is in session storage, which belongs to one origin.

**Fix.** The state travels in the link's fragment, and is accepted only with that link's token. A state that is too long for a
link is passed as damaged, so that the headset selects none of several channels.

**Test.** `test_the_talk_channel_survives_a_move_to_another_control_node` in `crates/console/tests/test_voice.py`.
