//! Opens the files in `fixtures/format-*`. `release_tests` has those of later releases.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use quayvox_control::{Config, Control, State};
use quayvox_node::disk::{DATABASE_FILE_NAME, DiskOwner, OpenDiskError};
use quayvox_node::pki::{CertificateAuthority, Subject};
use quayvox_node::{Credentials, Disk};
use quayvox_protocol::machine::{Persistent, Timed};
use quayvox_protocol::signing::{Signer, SimulatedKeyring};
use quayvox_protocol::storage::{DiskState, WriteBatch, WriteOperation};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_relay::{Relay, RelayConfig};
use quayvox_routing::{NodeId, Operation, Revision, Version};
use tempfile::TempDir;

use crate::scheduled_work::ScheduledWork;
use crate::secrets::verify_password;

const FORMAT_VERSIONS: [u32; 2] = [1, 2];
pub const USER_NAME: &str = "Søren Ågård";
const LAST_REVISION: Revision = Revision::new(1, 6);

fn get_path(format_version: u32, file_name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join(format!("fixtures/format-{format_version}/{file_name}"))
}

pub fn load_credentials(format_version: u32) -> Credentials {
    Credentials::load(&get_path(format_version, "credentials.json")).unwrap()
}

fn find_node_id(format_version: u32, name: &str) -> NodeId {
    load_credentials(format_version).topology.find_node(name).unwrap().id
}

pub fn unpack_data_directory(format_version: u32, file_name: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut contents =
        flate2::read::GzDecoder::new(File::open(get_path(format_version, file_name)).unwrap());
    let mut database = File::create(directory.path().join(DATABASE_FILE_NAME)).unwrap();
    std::io::copy(&mut contents, &mut database).unwrap();
    directory
}

/// Returns the fixture's credentials, with a certificate of the role that wrote `file_name`.
pub fn load_node_credentials(format_version: u32, file_name: &str) -> Credentials {
    let role = if file_name.starts_with("control") { Identity::Control } else { Identity::Relay };
    let tls =
        CertificateAuthority::generate().unwrap().issue_credentials(&Subject::new(role(NodeId(1))));
    let mut credentials = load_credentials(format_version);
    credentials.tls.certificate = tls.unwrap().certificate;
    credentials
}

pub fn open_as_owner(
    directory: impl AsRef<Path>,
    credentials: &Credentials,
) -> Result<(Disk, DiskState), OpenDiskError> {
    let read_topology = |entries: &_| {
        quayvox_control::read_stored_topology(entries)
            .or_else(|| quayvox_relay::read_stored_topology(entries))
    };
    let owner = DiskOwner::new(credentials, read_topology).unwrap();
    Disk::open(directory.as_ref(), &directory.as_ref().join("run"), &owner)
}

fn open_data_directory(format_version: u32, file_name: &str) -> DiskState {
    let directory = unpack_data_directory(format_version, file_name);
    let open_disk =
        || open_as_owner(&directory, &load_node_credentials(format_version, file_name)).unwrap();
    let (mut disk, state) = open_disk();
    assert!(!state.is_damaged);

    // A large value causes a compaction, which must keep each entry.
    let operation = WriteOperation::Put { key: vec![0], value: vec![1; 1 << 20].into() };
    let batch =
        WriteBatch { operations: vec![operation], is_current: false, is_failure_tolerated: false };
    disk.write(&batch).unwrap();
    drop(disk);
    let mut expected = state.entries.clone();
    batch.apply_to(&mut expected);
    assert!(open_disk().1.entries == expected);
    state
}

fn assert_contents(format_version: u32, state: &State) {
    assert_eq!(state.snapshot.revision, LAST_REVISION);
    let user = state.snapshot.find_user(USER_NAME).unwrap();
    let channel = state.snapshot.find_channel("Kran 4").unwrap();
    assert!(user.muted && channel.safety_critical && channel.speakers.contains_key(&user.id));
    let identity = Identity::Headset { user: user.id, headset: user.headsets[0] };
    assert_eq!(load_credentials(format_version).parse_identity().unwrap(), identity);

    assert!(!state.rebuild_snapshot(Version(5)).unwrap().find_user(USER_NAME).unwrap().muted);
    assert_eq!(state.get_key_result("token:admin", "fixture-mute"), Some(&Ok(LAST_REVISION)));
    let password_hash = &state.find_account("mette").unwrap().password_hash;
    assert!(verify_password("fixture password", Some(password_hash)));
    let payload = &state.schedules.records.values().next().unwrap().payload;
    let expected = [Operation::unmute_user(USER_NAME)];
    assert!(
        matches!(serde_json::from_slice(payload), Ok(ScheduledWork::Operations(operations)) if operations == expected)
    );
}

#[test]
fn opens_backup_and_credentials_of_each_format() {
    for format_version in FORMAT_VERSIONS {
        assert_contents(
            format_version,
            &State::decode(&fs::read(get_path(format_version, "backup")).unwrap()).unwrap(),
        );
    }
}

#[test]
fn opens_control_data_directory_of_each_format() {
    for format_version in FORMAT_VERSIONS {
        let config = Config::new(
            find_node_id(format_version, "control-0"),
            load_credentials(format_version).topology,
            SimulatedKeyring::new(Signer::Authority),
        );
        let disk = open_data_directory(format_version, "control.redb.gz");
        let mut control = Control::new(config, disk, 1, LocalTime::MIN_START).unwrap();
        // The only voter elects itself, and commits the tail of its log.
        for _ in 0..200 {
            let now = control.poll_timeout().unwrap();
            control.handle_timeout(now);
            while control.poll_write().is_some() {
                control.handle_write_result(now, Ok(()));
            }
        }
        assert_contents(format_version, control.get_state());
    }
}

#[test]
fn opens_relay_data_directory_of_each_format() {
    for format_version in FORMAT_VERSIONS {
        let node = find_node_id(format_version, "relay-0-0");
        let config = RelayConfig::new(node, SimulatedKeyring::new(Signer::Relay(node)));
        let relay = Relay::new(
            config,
            open_data_directory(format_version, "relay.redb.gz"),
            1,
            LocalTime::MIN_START,
        );
        assert_eq!(relay.get_status().revision, Some(LAST_REVISION));
    }
}

/// The simulated keyring of the tests above cannot verify this format's signatures.
#[test]
fn opens_backup_and_records_of_format_3() {
    let state = State::decode(&fs::read(get_path(3, "backup")).unwrap()).unwrap();
    assert_eq!(state.snapshot.revision, LAST_REVISION);
    assert!(state.snapshot.find_user(USER_NAME).unwrap().muted);
    let [control, relay] =
        ["control.redb.gz", "relay.redb.gz"].map(|name| open_data_directory(3, name).entries);
    assert!(quayvox_control::read_stored_topology(&control).is_some());
    assert!(quayvox_relay::read_stored_topology(&relay).is_some());
}
