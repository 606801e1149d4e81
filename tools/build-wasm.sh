#!/usr/bin/env bash
# Builds the console's voice module in target/wasm/module, on Debian. It installs the toolchain first.
# A build embeds the module if QUAYVOX_VOICE_MODULE is the absolute path of that directory.
set -euo pipefail
cd "$(dirname "$0")/.."

target=wasm32-unknown-unknown
wasm_directory=$PWD/target/wasm
conda_prefix=$wasm_directory/rust

has_target() {
    [[ -d $(rustc --print target-libdir --target "$target") ]]
}

# 1.96 is conda-forge's first release with this target that the workspace accepts.
install_toolchain() {
    rustup target add "$target" 2>/dev/null && return
    if ! command -v micromamba >/dev/null; then
        echo "cannot install Rust's $target target: \`rustup target add $target\` failed, and micromamba is missing" >&2
        exit 1
    fi
    micromamba create --quiet --yes --prefix "$conda_prefix" --channel conda-forge \
        rust=1.96.0 "rust-std-$target=1.96.0"
}

compile_module() (
    if ! has_target; then
        [[ -d $conda_prefix/lib/rustlib/$target ]] || install_toolchain
        has_target || export PATH=$conda_prefix/bin:$PATH
    fi
    # libopus and ring are C. They use only the parts of wasi-libc that need no system call.
    export CC_wasm32_unknown_unknown=clang AR_wasm32_unknown_unknown=llvm-ar
    export CFLAGS_wasm32_unknown_unknown="-isystem /usr/include/wasm32-wasi -D__wasi__ -DOVERRIDE_celt_fatal -msimd128"
    export RUSTFLAGS="-C target-feature=+simd128 -C link-arg=/usr/lib/wasm32-wasi/libc.a"
    cargo rustc --quiet --locked --release --package quayvox-browser --crate-type cdylib \
        --config 'profile.release.opt-level="s"' --config 'profile.release.lto="off"' \
        --config profile.release.package.opusic-sys.opt-level=2 \
        --config profile.release.package.quayvox-audio.opt-level=3 \
        --target "$target" --target-dir "$wasm_directory/build"
)

compile_generator() (
    # The generator is part of the console crate, whose build would look for the module.
    unset QUAYVOX_VOICE_MODULE
    cargo build --quiet --locked --package quayvox-console --features bindings-generator --example generate_bindings \
        --config profile.dev.opt-level=0 --config profile.dev.debug=false --target-dir "$wasm_directory/generator"
)

tools/install-packages.sh clang llvm wasi-libc
compile_generator &
compile_module
wait $!
"$wasm_directory/generator/debug/examples/generate_bindings" \
    "$wasm_directory/build/$target/release/quayvox_browser.wasm" "$wasm_directory/generated"
# An unchanged file keeps its modification time, so the binary is not linked again.
install -D --compare --mode 644 --target-directory "$wasm_directory/module" "$wasm_directory"/generated/engine*
