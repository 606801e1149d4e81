# Declining a call took the talk button from an emergency

## Problem

Found by an independent test of the clients. A dispatcher who had answered an emergency declined a call. Her next words went to
her channel.

## Cause

`hang-up` ended both.

## Fix

While an emergency has the talk button, `hang-up` only declines a ringing call. `hang-up emergency` ends only the answer, for the
console's button on that row.

## Tests

- `declining_a_call_leaves_the_talk_button_with_the_answered_emergency` in `crates/headset/tests/engine/pooled_devices.rs`
