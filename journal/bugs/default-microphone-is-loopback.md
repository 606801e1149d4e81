# The default microphone was a loopback of the earpiece

## Problem

Found by an independent test of sound devices and pooled devices. A client that started before its microphone was connected sent
its user's other channels to the crew at each press.

## Cause

With no real source, PulseAudio's default source is a sink's monitor, and the client kept the first device that it opened.

## Fix

A default source that is a monitor counts as no sound card: the microphone alarm sounds until a real source is the default.

## Alternatives and cost

A monitor must now be named, with `--input pulse:NAME.monitor` or `PULSE_SOURCE`. Two tests used a monitor as the default
microphone, which is the bug: `a_server_without_a_sound_card_is_a_fault_until_a_card_appears` and
`an_unplugged_default_device_is_reported_and_not_replaced_by_another`. They now add a real source, and keep their assertions.

## Tests

- `the_default_microphone_is_never_the_monitor_of_an_output` in `crates/quayvox/tests/headset/device_faults.rs`
