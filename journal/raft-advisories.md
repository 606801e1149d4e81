# Advisories in the dependencies of `raft`

raft 0.7.0 is its newest release. Two of its dependencies have advisories, and no feature removes either: `prost-codec` depends on
`protobuf` 2 as well. A fork or another library would be a safety change to the consensus core, for no reachable defect.

| Advisory | Why it cannot reach us |
| --- | --- |
| RUSTSEC-2024-0437: `protobuf` 2 recurses without limit when it parses unknown fields | Network and disk bytes are parsed by `prost`, into the mirrored types of `wire.rs`. The library parses in two places (`raft.rs`, lines 2047 and 2054), both the `data` of a configuration change in a `MsgPropose`. `RaftMessage::into_raft` refuses that type and never sets `data`, so the only input is what `propose_conf_change` has just encoded |
| RUSTSEC-2025-0057: `fxhash` is unmaintained | It names no defect. The library hashes node ids, which come from certificates, and our own round numbers |

A comparison of `Cargo.lock` with the RustSec database of 2027-01-01 finds no others. Only `node/consensus.rs` and `node/election_timer.rs` drive the library.
