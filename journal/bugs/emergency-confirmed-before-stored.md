# An emergency was confirmed before it was stored

## Problem

Found by an independent test of the clients. A client that was killed out of coverage, just after it had answered `emergency` or
`fall` with `done`, never sent the alert.

## Cause

`needs_storage` omitted these commands. The commands that it listed also got `done` after a failed write, or after 250 ms.

## Fix

Each command with a stored effect, other than a volume, is answered when the write that includes it is durable. After a failed
write, or 10 s, the reply is an error which says that the command is in effect but not stored. The alert itself never waits.
Buttons, the badge reader and the terminal no longer wait for these replies, so a slow disk delays no later input.

## Alternatives and cost

With a read-only state file, these commands now get `error`, although they apply. The C library's calls do not block, so their
result still confirms no write.

## Tests

- `an_emergency_is_sent_at_once_and_confirmed_only_if_it_is_stored` in `crates/quayvox/tests/headset/conversations.rs`
