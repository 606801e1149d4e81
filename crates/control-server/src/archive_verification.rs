//! Finds damaged files in the audit archive, by the CRC-32 and the length that end a gzip file.

use std::fs::File;
use std::io;
use std::path::Path;

use flate2::read::GzDecoder;
use quayvox_node::disk::set_file_aside;

/// Moves each damaged file of `archive_directory` to `data_directory`. Returns how many it moved.
pub fn set_damaged_files_aside(archive_directory: &Path, data_directory: &Path) -> usize {
    let paths =
        archive_directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path());
    let mut moved_count = 0;
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "gz")) {
        // An operator may move old files away at any time.
        let Ok(file) = File::open(&path) else { continue };
        if let Err(error) = io::copy(&mut GzDecoder::new(file), &mut io::sink()) {
            let moved_to = set_file_aside(&path, data_directory);
            tracing::error!(?moved_to, "audit archive file {path:?} is damaged: {error}");
            moved_count += usize::from(moved_to.is_ok());
        }
    }
    moved_count
}

#[test]
fn each_bit_flip_and_truncation_is_detected_or_harmless() {
    use std::io::Write;
    const CONTENT: &str = "version,summary\n7,mute Anna\n";
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    encoder.write_all(CONTENT.as_bytes()).unwrap();
    let intact = encoder.finish().unwrap();
    let flips = (0..8 * intact.len()).map(|bit_index| {
        let mut file = intact.clone();
        file[bit_index / 8] ^= 1 << (bit_index % 8);
        file
    });
    for file in flips.chain((0..=intact.len()).map(|length| intact[..length].to_vec())) {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join("segment.csv.gz"), &file).unwrap();
        let moved_count = set_damaged_files_aside(directory.path(), directory.path());
        assert_eq!(quayvox_node::disk::count_damaged_files(directory.path()), moved_count);
        if moved_count == 0 {
            assert_eq!(io::read_to_string(GzDecoder::new(&file[..])).unwrap(), CONTENT);
        } else {
            assert_ne!(file, intact);
        }
    }
}
