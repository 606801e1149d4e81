# An emergency that overtook a queued talk command lost its voice

**Found by** a review of the C library's command queue.

**Symptom.** With input latency, `mode ptt` and then `emergency` on a listen-only headset sent the alert, but no voice. After
`radio-check` and `emergency`, the first 3 s of speech went to the loopback. No speech reached a wrong listener.

**Cause.** Talk commands wait for their position in the audio, and `emergency` does not. It found the old mode, or the radio check
took its microphone afterwards. `quayvox headset` has the same queue.

**Fix.** A queued command carries its arrival time. If that is not after the emergency, the engine opens the emergency's microphone
again. Rejected unbuilt: queueing `emergency` delays the alert, and executing the queue early sends audio that was captured before a
`mode open` or `channel`.

**Cost and limits.** `alert_only` sounds before `microphone_opened`. Commands with the emergency's own timestamp count as earlier.

**Tests.** `an_emergency_that_overtakes_a_mode_or_a_radio_check_keeps_its_voice`, and
`a_mode_that_follows_a_listen_only_emergency_opens_no_microphone` as a guard, in `crates/headset/tests/engine/emergency_voice.rs`.
