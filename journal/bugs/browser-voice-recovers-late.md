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

## Trace, and two more attempts

A trace of each handshake explains the failing test. Chromium closes a silent session after 6.5 s, and abandons a handshake after 4 s. It held
handshakes back for 6 s after 10 failures, 16 s after 12, and up to 73 s after 13. Each variant ran once, on a busy host, and had 13 failures:

| Variant | Return after each outage |
| --- | --- |
| The present code | 5.2, 13.7 and 34.1 s |
| No handshake while an old session is open, which serves as the probe | 5.2, 2.5 and 23.5 s |
| Handshakes 8 s apart from the first failure, less 1.5 times Chromium's delay | 10.0, 15.5 and 23.4 s |

Neither was kept. A return within 10 s needs a handshake about every 13 s, so 120 s of outage cost nine or more failures. Chromium's delay then nears the
limit by itself, and doubles with each further one. No schedule of handshakes holds for much longer outages.

A reload clears that delay: after an outage of 170 s with 13 failures, voice returned 1.2 s after it. The page does not reload itself, because that would discard
an open dialog, and can lose the permission to sound an emergency.

## Tests

In `crates/console/tests`:

- `test_voice_returns_promptly_after_repeated_outages`
