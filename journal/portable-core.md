# One portable client core, and its C interface

## Problem

An embedder needed `quayvox-node` for QUIC, and so got 205 packages with the engine, among them axum, redb, tokio and the API client.
It also had to write again what only the Linux client had: renewal, the state file, the sample clock and the detection of dead devices.
Without renewal a device stops after a year; without that detection a lift crew is not warned.

## Options

| Option | Packages (`cargo tree --edges normal`) | Result |
| --- | --- | --- |
| A C wrapper around the engine and `node` | 205 | Linux only, and each maker repeats the logic above |
| `transport` without renewal | Not built | Renewal called the API client, so it would have stayed in `node`, and a C device would expire |
| `transport` and `client-core`, with the API calls behind `ControlApi` | 101 | Chosen. A headset renews through relays, so the C library needs no HTTP client |

A test fails if a server or Linux crate returns to the C library's dependencies. `node` re-exports `transport`, so servers have one
import, and the documented `quayvox_node::HeadsetStack` is unchanged.

Four things tied QUIC to Linux or the servers: the clock (it only converted times, and is now `TimeBase`), the handshake thread's priority
(now a function that the event loop passes in), the metrics, and the two renewal messages (now in `protocol`).

## The interface

- **Commands and events are the client's text and JSON.** C structs for over 20 events would need a new ABI version for each new field, and
  a second parser and test suite. Datagrams and samples, which are frequent, are binary.
- **The host owns the sockets, and the library the files.** Makers bind to their own interfaces. Storage has an order (a right is confirmed
  only once it is durable) that a callback invites them to get wrong.
- **The library smooths the audio times and detects stalls**, so a host that only passes blocks is safe.
- **A panic discards one call, and keeps the handle**, as the Linux client does (`fault-confinement.md`). A poisoned handle would let one
  repeated datagram force a reconnection each time. The test panics inside the same boundary function, because production code has no panic hook.
  Running out of memory still aborts.
- **The header is written by hand.** A test compares its names and constants with the Rust source, and a C program calls each function
  through it. cbindgen was not tried.

## aarch64

conda-forge's standard library for the target stops at 1.94, below the workspace's 1.95, so without rustup's target the script compiles
it from `rust-src` 1.96. ALSA comes from a private apt index, which leaves the host's dpkg architectures alone.

## Not done

The core still uses `std` threads and files, which WebAssembly lacks. A browser shell needs both behind an interface.
