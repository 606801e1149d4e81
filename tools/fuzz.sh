#!/usr/bin/env bash
# Usage: fuzz.sh [SECONDS_PER_TARGET]. Runs each fuzz target, and fails if any finds a crash.
set -euo pipefail
cd "$(dirname "$0")/.."

command -v cargo-fuzz >/dev/null || cargo install --locked cargo-fuzz
cp Cargo.lock fuzz/
mkdir -p fuzz/corpus/{scenario,backup}
cp scenarios/*.toml fuzz/corpus/scenario/
head -c -32 crates/control-server/fixtures/format-1/backup >fuzz/corpus/backup/format-1
exit_status=0
for target in $(cargo fuzz list); do
    # Sanitizers need a nightly toolchain. With length control, a slow target gets only a few bytes.
    cargo fuzz run --sanitizer none --codegen-units 16 "$target" -- \
        -max_total_time="${1:-60}" -len_control=0 -verbosity=0 -print_final_stats=1 || exit_status=1
done
exit "$exit_status"
