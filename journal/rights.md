# Making a right that was taken away stay away

## Problem

Rights were checked when something was issued, and never again. A repeated key returned its stored result before authorization, and the handler
then signed a new certificate. Enrolment tokens and schedules outlived their creator. Each sign-out sent relays the whole list of ended sessions,
with account names.

## Decisions

| Subject | Rejected | Chosen |
| --- | --- | --- |
| Retries | Rejecting in the state machine: a committed error promises that no attempt applied, which is false | The handler checks the earlier change against current sites, and answers an uncommitted 403 |
| A creator loses rights | Checking only at use: a new account with the same name revives everything | End or suspend at the loss, and check at use too, which covers older records |
| API tokens of a removed admin | Ending them: rostering stops when an employee leaves | Listed with the creator |
| Ended sessions on relays | A list of digests, which still grows with each sign-out; a new delta field, which released relays drop | The version's existing 8-byte request digest is the session's. If relays no longer cover every version since a rollback, all sessions end |
| Sessions with no record | A cutoff time, which a wrong clock moves | The token holds its start revision, and a revocation raises the account's cutoff revision. So does pruning an ended record |
| Revoked enrolment tokens on relays | Their digests: up to 2 MiB in each list | One counter. If it differs after a rollback, all unused tokens end |
| Console certificate | A new CA, which strands each headset | A second, constrained root for the same name and key. One name outside the constraints invalidates a leaf, so each DNS name has its own |

## What failed

`undoable` in the acknowledgement. It came from the audit record, which a recovery from a relay's snapshot lacks, so a retry got a different
answer than the first attempt. The rollback test caught it. Clients read the audit record instead.

Stored log entries must replay to the same bytes, because the content hash covers the revocation list. So entries of format 2 still write
account names, and the first later revocation replaces that list.

Tokens ended when their creator's rights changed, but a right also ends when the *user* moves to another site. The token was then unlisted and refused,
and enrolled again once the user moved back. It is now removed at the move.

## What released programs see

| Change | Decision |
| --- | --- |
| Cancelling an applied schedule is a conflict; it used to dismiss it | Kept. No server can tell a late cancellation from a dismissal, and success for the first is a false answer |
| `ctl audit --output` with semicolons | Reverted; `--time-zone` selects that form, and the console always does. It broke scripts, our own storage check among them |
| The states `degraded` and `suspended`, which the released `ctl` cannot parse | Kept. `healthy` and `pending` would tell a script to restart the next node, or to rely on a roster that will not run |
| Expiry of an API token | It ends nothing that the token issued, like a session's. Otherwise a short-lived token could not schedule tomorrow's roster |
