//! Directories of formats 1 and 2 store neither a cluster id nor record checksums.

use std::fs;

use quayvox_node::disk::{DATABASE_FILE_NAME, OpenDiskError};
use quayvox_node::pki::CertificateAuthority;

use crate::format_tests::*;

const FILE_NAMES: [&str; 2] = ["control.redb.gz", "relay.redb.gz"];

#[test]
fn refuses_the_directory_of_another_cluster_and_changes_nothing() {
    for (format_version, other_version) in [(1, 2), (2, 1)] {
        for file_name in FILE_NAMES {
            // A new cluster on the same hosts has the same topology.
            let mut reinstalled = load_node_credentials(format_version, file_name);
            reinstalled.tls.ca_certificate =
                CertificateAuthority::generate().unwrap().get_certificate().into();
            let directory = unpack_data_directory(format_version, file_name);
            let read_database = || fs::read(directory.path().join(DATABASE_FILE_NAME)).unwrap();
            let expected = read_database();
            for credentials in [&reinstalled, &load_node_credentials(other_version, file_name)] {
                let result = open_as_owner(&directory, credentials);
                assert!(matches!(result, Err(OpenDiskError::OtherCluster)));
            }
            assert!(read_database() == expected);
            assert_eq!(directory.path().read_dir().unwrap().count(), 1);
        }
    }
}

#[test]
fn detects_a_flipped_name() {
    for format_version in [1, 2] {
        for file_name in FILE_NAMES {
            let directory = unpack_data_directory(format_version, file_name);
            let path = directory.path().join(DATABASE_FILE_NAME);
            let (mut file, name) = (fs::read(&path).unwrap(), USER_NAME.as_bytes());
            while let Some(offset) = file.windows(name.len()).position(|bytes| bytes == name) {
                file[offset] ^= 1;
            }
            fs::write(path, file).unwrap();
            let (_, state) =
                open_as_owner(&directory, &load_node_credentials(format_version, file_name))
                    .unwrap();
            assert!(state.is_damaged && state.entries.is_empty());
        }
    }
}
