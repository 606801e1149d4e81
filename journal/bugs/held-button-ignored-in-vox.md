# A press during a voice-activated burst was discarded

**Found by** an independent test of the clients.

**Symptom.** The burst ended when the detector closed, although the button was down.

**Cause.** `press_talk` returned early for any hands-free burst.

**Fix.** The press takes over the burst, which then ends at the release. Starting a new burst instead would cut a word. A review found that this kept an ended emergency, or missed a new patch; a press now starts a new burst if the route has changed.

**Tests.** `a_press_keeps_a_voice_activated_burst_open_until_the_release`.
