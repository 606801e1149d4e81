# The end of a session stopped browser voice with no alarm

**Found by** a review of the code. After an expiry or a revocation, the tab showed the sign-in form, and made no sound.

**Cause.** The reload discarded voice together with its alarm.

**Fix.** The sign-in form sounds the voice alarm until a key or a click, if the ended session had voice on.

**Limit.** A browser may block sound on the new page, above all on another control node's origin.

**Test.** `test_the_end_of_a_session_with_voice_sounds_an_alarm` in `crates/console/tests/test_voice.py`.
