#!/usr/bin/env bash
# Cross-compiles the client and the C library for aarch64 Linux, on Debian.
set -euo pipefail
cd "$(dirname "$0")/.."

target=aarch64-unknown-linux-gnu
cross_directory=$PWD/target/cross
sysroot=$cross_directory/sysroot
cargo_options=(--locked --release --target "$target")

# A private package index, so that the host needs no second dpkg architecture.
download_alsa() {
    local directory=$cross_directory/apt package
    local apt=(apt-get -qq -o APT::Architecture=arm64 -o APT::Architectures=arm64
        -o "Dir::State::Lists=$directory/lists" -o "Dir::Cache=$directory" -o Dir::State::Status=/dev/null)
    mkdir -p "$directory/lists/partial"
    "${apt[@]}" update
    (cd "$directory" && "${apt[@]}" download '^libasound2(t64|-dev)?$')
    for package in "$directory"/*.deb; do
        dpkg-deb --extract "$package" "$directory/sysroot"
    done
    mv "$directory/sysroot" "$sysroot"
    rm -r "$directory"
}

# conda-forge has no recent standard library for the target, so Cargo compiles it from source.
use_conda_toolchain() {
    local prefix=$cross_directory/rust
    [[ -x $prefix/bin/cargo ]] ||
        micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge rust=1.96.0 rust-src=1.96.0
    export PATH=$prefix/bin:$PATH RUSTC_BOOTSTRAP=1
    cargo_options+=(-Zbuild-std)
}

[[ -d $sysroot ]] || download_alsa
if [[ ! -d $(rustc --print target-libdir --target "$target") ]]; then
    if command -v micromamba >/dev/null; then
        use_conda_toolchain
    else
        rustup target add "$target"
    fi
fi

export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export PKG_CONFIG_SYSROOT_DIR=$sysroot PKG_CONFIG_LIBDIR=$sysroot/usr/lib/aarch64-linux-gnu/pkgconfig
cargo build "${cargo_options[@]}" --package quayvox --no-default-features --features sound
cargo build "${cargo_options[@]}" --package quayvox-ffi
