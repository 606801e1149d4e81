# Advisories in the dependencies of `raft`

raft 0.7.0 is its newest release. Two of its dependencies have advisories, and no feature removes either: `prost-codec` depends on
`protobuf` 2 as well. A fork or another library would be a safety change to the consensus core, for no reachable defect.

| Advisory | Why it cannot reach us |
| --- | --- |
| RUSTSEC-2024-0437: `protobuf` 2 recurses without limit when it parses unknown fields | Network and disk bytes are parsed by `prost`, into the mirrored types of `wire.rs`. The library parses in two places (`raft.rs`, lines 2047 and 2054), both the `data` of a configuration change in a `MsgPropose`. `RaftMessage::into_raft` refuses that type and never sets `data`, so the only input is what `propose_conf_change` has just encoded |
| RUSTSEC-2025-0057: `fxhash` is unmaintained | It names no defect. The library hashes node ids, which come from certificates, and our own round numbers |

Only `node/consensus.rs` and `node/election_timer.rs` drive the library. `no_dependency_of_raft_has_an_advisory` is the expected failure.

## Checks of the other dependencies

| Check | Database | Result |
| --- | --- | --- |
| An earlier comparison of `Cargo.lock`, whose method is not recorded | RustSec, 2027-01-01 | No other advisory. It could not be repeated |
| `cargo audit --no-fetch --stale --no-yanked` 0.23.0, on 2027-01-09, for 547 crates | RustSec at 2e25d966, of **2025-02-24**, the newest copy within reach | None of its 734 advisories applies. It lacks even the two above, so it says nothing about the last 22 months |
| `npm audit`, on 2027-01-09 | None | The registry's cache refused it with 405. The three packages only check the console's source, and none is shipped |

Run `cargo audit` with a current database before a release.
