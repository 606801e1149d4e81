# `answer` took an acknowledged emergency in place of the open one

## Problem

Found by an independent test of the clients. The dispatcher spoke to the crew whose emergency was over.

## Cause

The newest alert won, and its channel stays for 60 s after the acknowledgement.

## Fix

Open emergencies come first. See `unnamed-acknowledgement-ends-other-emergency.md`.

## Tests

- `a_dispatcher_acknowledges_the_answered_emergency_and_answers_an_open_one` in `crates/quayvox/tests/headset/conversations.rs`
