# A cut line made the leader end a call that was in use

## Problem

Found by an independent test of voice under faults. With the line between the leader's site and the callers' site cut, their call
ended after 90 s, during a burst.

## Cause

The leader took missing reports for silence.

## Fix

Time does not count as silence while a party's last relay, or any whole site, is unreachable. The headsets still end an idle call
after 30 s.

## Alternatives and cost

If both headsets are gone during such an outage, their call stays until one returns, the outage ends, or 12 hours pass.

## Tests

- `the_time_in_which_a_party_is_unobserved_is_not_silence` in `crates/control-server/src/route_expiry.rs`
