# A rejected call applied later

## Problem

Found by an independent test of the core. The standby relay's late copy of a rejected call started that call. So did the copy of a
finished call, after its caller was renamed.

## Cause

A rejection before the log left the request's key without a result. Keys are scoped by the actor's name, so a rename lost the
result too.

## Fix

A request that is rejected in its preparation is never committed; see `refused-request-applies.md`. The log decides a prepared
request, so all copies get one result. It also conflicts if its user or device has changed since the preparation.

## Alternatives and cost

A call that races with a change to its caller is refused, and must be repeated. The log entry has a new optional field, so older
entries replay as before.

## Tests

- `a_late_copy_of_a_rejected_or_finished_call_starts_no_call` in `crates/headset/tests/engine/calls.rs`
- `a_prepared_call_conflicts_after_a_rename_of_its_caller` in `crates/control/src/state/headset_commands.rs`
