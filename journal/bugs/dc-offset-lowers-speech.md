# A microphone's DC offset lowered quiet speech

**Found by** an independent test of devices and links.

**Symptom.** With an offset of 6% of full scale, speech at -40 dBFS played 14 dB quieter.

**Cause.** Gain control measured the offset as signal.

**Fix.** A 3 Hz high-pass filter precedes all measurement.

**Tests.** `a_dc_offset_does_not_change_the_gain`.
