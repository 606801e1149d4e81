# The emergency commands refused an employee number

## Problem

Found by an independent test of the clients. `answer-emergency 4711` and `acknowledge-emergency 4711` found no emergency.

## Cause

The headset knew only the sender's name.

## Fix

A relay adds the number to the copy that it sends to a dispatcher. Both commands take a name, a number or `Anna (4711)`.

## Alternatives and cost

A number in the stored alert would have changed the log.

## Tests

- `a_dispatcher_acknowledges_the_answered_emergency_and_answers_an_open_one` in `crates/quayvox/tests/headset/conversations.rs`
