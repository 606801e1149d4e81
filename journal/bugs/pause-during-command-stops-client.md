# A pause during a command made the client exit

## Problem

Found by an independent test of the clients. A pause of over 2 s before a reply ended the client with status 0.

## Cause

A reply's timeout was taken for the end of the engine thread, and published as `stopped`.

## Fix

A caller waits until the engine thread has announced its end. Only that thread publishes `stopped`; a command that it never
executed gets an error.

## Alternatives and cost

A plain `recv` could hang, because each `Context` keeps the queued commands alive.

## Tests

- `a_late_reply_does_not_count_as_the_end_of_the_engine_thread` in `crates/client/src/context.rs`
