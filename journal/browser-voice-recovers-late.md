# Browser voice returns late after repeated outages

## Problem

Found by an independent test of clients under faults. After three UDP outages of 40 s, voice returned 7, 12 and 37 s after
the network did. A native headset took 0.2 s.

## Cause

Each failed handshake doubles the delay of `Backoff` in `tunnels.js`. Chromium also delays a page's handshakes exponentially
in its failed ones of the last 5 minutes.

## Not fixed

Resetting a tunnel's `Backoff` after a successful handshake did not help: 10.6 and 46.1 s for the first two outages, in one
run. The likely reason is that more attempts raise Chromium's own delay. That change was reverted. A fix needs a way to probe
UDP without a WebTransport handshake.

## Tests

In `crates/console/tests`:

- `test_voice_returns_promptly_after_repeated_outages`
