# Browser voice returns late after repeated outages

## Problem

Found by an independent test of clients under faults. After three UDP outages of 40 s, voice returned 7, 12 and 37 s after
the network did. A native headset took 0.2 s.

## Cause

Each failed handshake doubles the delay of `Backoff` in `tunnels.js`. Chromium also delays a page's handshakes exponentially
in its failed ones of the last 5 minutes.

## Partial fix

While no relay answers, the page tries one relay at a time, at most 8 s apart, and counts Chromium's delay towards that. At other times it
runs at most two handshakes with confirmed relays. The same outages then cost 6.1, 1.2 and 7.2 s, in one run. The test below still failed in two of two runs,
for a reason not traced, and remains an expected failure.

## Limits

By itself, resetting a tunnel's `Backoff` after a successful handshake did not help: 10.6 and 46.1 s for the first two outages, in one
run. The likely reason is that more attempts raise Chromium's own delay. A return within 1 s, or after more than about ten failed handshakes in 5 minutes, needs a way to probe
UDP without a WebTransport handshake.

## Tests

In `crates/console/tests`:

- `test_voice_returns_promptly_after_repeated_outages`
