# A browser test's fixture once saw no receipt

**Found by** a CI run on an overloaded host. In `test_speech_on_another_channel_is_named`, `burst_time` waited 40 s for `explain` to say "played".

**Not reproduced, cause unknown.** The guess was a receipt that is misdated because the headset's first time sample waits in a queue
during its pause. The fixture's steps passed in 171 further runs. Of those, 70 had pauses of up to 15 s and stalls of either headset, and 21 used a
cluster that had just started, half of them with its recorders paused. The fixture is unchanged.

A second reading ruled out a view without `recorded`: the headsets are enrolled after that change, so no relay admits them without it.
One candidate is left. A receipt that its relay drops, as it does while the only recorder is 15 s behind, is sent again after 25 to 35 s, of the fixture's 40.
