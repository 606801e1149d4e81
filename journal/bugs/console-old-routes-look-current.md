# Old routes looked current

## Problem

Found by an independent test of the console in Chromium, on a running cluster with real headsets. A control node with no
majority and an old log showed its routes in full colour, with "Version lag 0".

## Cause

The page compared nothing with the relays' versions, and the lag is relative to the answering node.

## Fix

Without a majority, the board is grey and says "Out of date" once any node has reported a newer version, or while one has
another lineage. The Cluster page then counts lag from the newest version. The API's `version_lag` keeps its meaning.

## Tests

In `crates/console/tests`:

- `test_routes_older_than_the_relays_are_marked`
