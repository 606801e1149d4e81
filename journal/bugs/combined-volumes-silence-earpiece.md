# Two low volumes silenced the earpiece with no alarm

**Found by** an independent test of devices and links.

**Symptom.** With the device and the stream at 15% each, speech was at -99 dB.

**Cause.** The lesser gain was compared with the threshold.

**Fix.** Their product is.

**Tests.** `a_muted_device_or_stream_or_an_all_zero_microphone_sounds_both_alarms`.
