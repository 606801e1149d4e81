# A console in a background tab sounded an emergency late

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. After a 30 s outage, the
title and the tone came up to 51 s late.

## Cause

Reconnection, the stream's watchdog, the probes for a better node and the tone used the page's timers. Chromium runs those
once a minute in a hidden, silent page.

## Fix

They use `timers.js`, which a Worker wakes every 100 ms. The page's own timer wakes it too, because the Worker loads from a
control node that may fail first. The cost is one Worker, and up to 100 ms more per timer.

Browser voice's restart and its check of the Worker had the same mistake, and use it too.

Playwright turns throttling off, so the test imitates it.

## Tests

In `crates/console/tests`:

- `test_a_page_with_throttled_timers_fails_over_and_sounds`
- `test_a_page_with_throttled_timers_restarts_its_voice`
