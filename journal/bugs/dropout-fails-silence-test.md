# A browser test failed on a busy host

**Found by** a full CI run beside other load.

**Symptom.** `test_hears_several_channels_and_talks_on_one` once measured 0.000506 at an unrouted talker's 3,000 Hz, against a limit of 0.0005.

**Cause.** It measured while another talker's 2,400 Hz tone played. The edges of a dropout in that tone have energy at all frequencies. On the generated tone, with no second talker, one random dropout of 3 to 20 ms exceeds the limit in 2% of 300 trials, and four do in 28%; twenty reach 0.0014. A talker who is heard exceeds 0.005.

**Fix.** While the other tone plays, the test requires that the unrouted talker is not heard. It then stops that tone, and applies the unchanged limit for silence.

**Tests.** That test.
