//! Writes the files of the archives.

use std::io::Write;
use std::path::Path;

use flate2::Compression;
use flate2::write::GzEncoder;
use quayvox_node::files::{get_parent_directory, write_private_file};

pub fn write_compressed_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(content)?;
    std::fs::create_dir_all(get_parent_directory(path))?;
    Ok(write_private_file(path, &encoder.finish()?)?)
}
