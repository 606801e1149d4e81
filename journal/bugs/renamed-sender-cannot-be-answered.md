# The two emergency commands needed different names after a rename

## Problem

Found by an independent test of the clients. After a namesake was added, the name that `status` listed could not be answered.

## Cause

One command compared the name at the press, and the other the present name.

## Fix

Both use one comparison, which accepts either name.

## Tests

- `a_dispatcher_acknowledges_the_answered_emergency_and_answers_an_open_one` in `crates/quayvox/tests/headset/conversations.rs`
