//! Copies the voice module from the directory `QUAYVOX_VOICE_MODULE`. Without that variable, it
//! writes empty files, and the console has no voice.

use std::path::{Path, PathBuf};
use std::{env, fs};

fn main() {
    println!("cargo::rerun-if-changed=web");
    println!("cargo::rerun-if-env-changed=QUAYVOX_VOICE_MODULE");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    let module_directory = env::var_os("QUAYVOX_VOICE_MODULE").filter(|path| !path.is_empty());
    for name in ["engine.js", "engine_bg.wasm"] {
        let contents = module_directory.as_ref().map(|directory| {
            let path = Path::new(directory).join(name);
            println!("cargo::rerun-if-changed={}", path.display());
            fs::read(&path).unwrap_or_else(|error| {
                panic!("cannot read {}: {error}; run tools/build-wasm.sh", path.display())
            })
        });
        fs::write(output_directory.join(name), contents.unwrap_or_default())
            .expect("OUT_DIR is writable");
    }
}
