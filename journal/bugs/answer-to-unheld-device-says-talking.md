# The voice bar said "Talking" to a sender who heard nothing

**Found by** an independent test of the console.

**Symptom.** A pooled device with no holder plays no answer, and neither does a dead headset, but the talk button did not say so. The device's acknowledged emergency stayed open in the voice bar.

**Cause.** Only calls were checked for an absent party. The sender was looked up among the users, which omit devices.

**Fix.** The button says that a device with no holder cannot hear, and marks an offline sender, whose crew still hears the answer. A device's alerts are found by its label.

**Tests.** `test_the_voice_bar_is_true_for_a_device_with_no_holder`, `test_the_talk_button_says_that_the_sender_is_offline`.
