# A listen-only headset that changed its mode sent silence with no alarm

**Found by** an independent test of the clients.

**Symptom.** After `--talk off` with no `--input`, `mode ptt` and `press`, a safety-critical burst was digital silence. Neither end had an alarm.

**Cause.** Such a start opens no microphone, and the device monitor expected none in any mode. `is_listen_only` in the C library did the same.

**Fix.** That input counts as a microphone in every mode but `off`, so its silence or stall is a device fault.

**Cost and limits.** The microphone is still not opened: set `--input` to change modes. An explicit `--input none` gives no alarm.

**Tests.** `audio/mode-switch-has-no-microphone` in `testing/processes`, and
`a_listen_only_headset_needs_a_microphone_only_in_another_mode` in `crates/ffi/src/tests.rs`.
