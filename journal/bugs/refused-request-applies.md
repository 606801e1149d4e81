# A refused sign-in or call applied later

## Problem

Found by an independent check of clients' requests under faults. A sign-in was refused after 3 s, applied when the network healed,
and signed its user out of the unit that she had kept.

## Cause

The first copy waited in a QUIC stream, and any copy could commit. The headset reported a timeout as a refusal.

## Fix

A sign-in or a call has two phases. `Prepare` passes a read barrier and the checks, and changes nothing. Only its reply makes the
headset send `Commit`. A timeout in the first phase is therefore a true refusal. One in the second is reported as
`request_unconfirmed`, with the cue `signed_out` or `call_ended`.

## Alternatives and cost

A deadline would need a clock relation on three hops, and cannot stop an entry that is already in a log. Closing silent sessions
covers only the first hop.

Each request takes one more round trip and a read barrier. A headset, relay or control node of the previous release uses one
phase, as before.

Two tests blocked all replies from the start, and required that the timed-out request had applied, which is this bug:
`a_call_that_starts_after_its_hang_up_or_timeout_is_ended` and `a_delayed_sign_in_does_not_unlock_the_unit_for_a_later_badge`.
They now block replies from the commit on, and keep their assertions. Their former fault is a case of the test below.

## Tests

- `a_refused_sign_in_never_applies` in `crates/headset/tests/engine/pooled_devices.rs`
