# An acknowledgement ended another emergency than the answered one

## Problem

Found by an independent test of sound devices and pooled devices. With two open emergencies, `answer` spoke to one sender, and
`acknowledge-emergency` ended the other's.

## Cause

The first took the newest alert, even an acknowledged one. The second took the lowest user id.

## Fix

With no name, an acknowledgement takes the emergency that has the talk button, or else the one answered last. An answer prefers
open emergencies.

## Alternatives and cost

While an acknowledged emergency has the talk button, an unnamed acknowledgement is an error. Falling back to the next alert would
end it whenever a colleague was quicker, or the key was pressed twice.

## Tests

- `a_dispatcher_acknowledges_the_answered_emergency_and_answers_an_open_one` in `crates/quayvox/tests/headset/conversations.rs`
