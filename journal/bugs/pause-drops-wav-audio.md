# A pause dropped that much of a WAV file

## Problem

Found by an independent test of the clients. A pause of 1.5 s left about 140 of a file's 200 frames.

## Cause

`FileSource` took a block for each missed tick, and discarded it.

## Fix

It takes a block only for a tick that is due.

## Tests

- `a_pause_drops_no_block` in `crates/client/src/sound/file_source.rs`
