# An emergency during an outage was dated at the outage's end

## Problem

Found by an independent check of clients' requests under faults. `raised_at` was late by a whole Wi-Fi outage, and sometimes by an
outage between relays and control nodes.

## Cause

The first offer waited in a QUIC stream with its age unchanged, and each holder ignored the greater ages of later offers.

## Fix

An age that comes from monotonic clocks alone is marked as measured. It is a lower bound, so holders keep the greatest. If it
shows that the log's press or acknowledgement is over 1 s late, a relay offers the alert again, and a control node commits a
correction. A control node also moves its unlogged alerts when its clock is corrected.

## Alternatives and cost

Keeping the greatest of all ages would let one control node's fast clock backdate an alert, because those nodes derive ages from
the Unix time. Waiting for a better age would delay the siren. The audit log is append-only, so it keeps the first entry, and
gains one for each correction. Alerts of older headsets are not corrected.

## Tests

- `an_emergency_that_waited_out_an_outage_has_the_age_of_its_press` in `crates/headset/tests/engine/pooled_devices.rs`
- `only_a_measured_age_corrects_the_times_of_an_offer_that_waited_in_a_queue` in `crates/control/src/tests/alerts.rs`
- `a_correction_of_the_clock_moves_an_unlogged_alert` in `crates/control/src/tests/alerts.rs`
