# Headset bugs that stay open

Each was found by a review of the documented limits. Only the gusts had attempts in code.

| Bug | Why it stays | Expected failure |
| --- | --- | --- |
| A headset that is off past its certificate's expiry or a confirmed CA rotation cannot connect | Its key is all that identifies it. Accepting an expired or retired one would admit each stolen copy too, which expiry and rotation exist to end | `certificates/headset-misses-rotation` |
| One that is off while every relay and control node changes address finds none | It knows no address that answers, and nothing knows its own | None: the test would have no input to give it |
| A blocked ALSA plugin leaks threads | The thread is blocked in the plugin's C code, on its mutex, and cannot be cancelled safely. Waiting for it [stopped recovery](../sound-devices.md), as a limit on reopening would. A helper process for each device could be killed, and was not tried. `pulse:` devices use no plugin | `an_alsa_plugin_that_blocks_leaks_no_threads` |
| Voice activation misses a fifth of the speech in gusts | [Six detectors and three refinements](../microphone-processing.md) were measured. Each that sent more either stayed open in noise, clipped onsets or cut monologues. No fix is ruled out | `voice_activation_sends_speech_in_gusts` |
| A receipt counts an earpiece failure of under 0.15 s | A stall under 100 ms looks like a late callback, whose frames do play, and a mute between two polls leaves no trace | `a_receipt_omits_the_frames_of_an_earpiece_failure_of_80_ms` |
