# A restore ended the answer to an emergency

## Problem

Found by an independent test of the clients. With one relay down, a restore returned the dispatcher's talk button to her channel.

## Cause

The new lineage's alert channels precede its view. In between, no report matched the view.

## Fix

The last report of the previous lineage stays usable for a view of that lineage.

## Tests

- `an_alert_channel_stays_while_a_new_lineages_report_precedes_its_view` in `crates/headset/src/routes.rs`
