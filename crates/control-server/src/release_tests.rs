//! Opens everything that each release stored. `tools/generate_fixture.py` ran that release's binary
//! to write `fixtures/RELEASE.zip`. No test reads the clock, so expired certificates do not matter.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use flate2::read::GzDecoder;
use quayvox_control::{
    AccessRole, AuditRecord, ChangeCommand, Config, Control, Request, RestoreOptions, State,
};
use quayvox_headset::{Headset, HeadsetConfig, StoredState};
use quayvox_node::pki::CertificateAuthority;
use quayvox_node::{ClusterKeyring, Credentials};
use quayvox_protocol::machine::{Persistent, Timed};
use quayvox_protocol::recording::Evidence;
use quayvox_protocol::storage::DiskState;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_recorder::store::{SegmentKeys, Store};
use quayvox_relay::{Relay, RelayConfig};
use quayvox_routing::operation::{ChangeBadge, RemoveUser};
use quayvox_routing::{Change, ChannelId, NodeId, Operation, User, Version};
use tempfile::TempDir;

use crate::analysis::audit_format::{describe_record, write_csv};
use crate::archive_verification::set_damaged_files_aside;
use crate::backup::is_own_backup;
use crate::format_tests::{USER_NAME, open_as_owner};
use crate::scheduled_work::ScheduledWork;
use crate::secrets::verify_password;
use crate::soft_state::sightings::Sightings;

/// The commits 5f9ab99 and 45cd2bfd.
const RELEASES: [&str; 2] = ["0.2.0", "0.2.1"];
const NOW: LocalTime = LocalTime::MIN_START;

struct Fixture {
    directory: TempDir,
    /// The release's last backup: the state as the release itself computed it.
    state: State,
}

impl Fixture {
    fn unpack(release: &str) -> Self {
        println!("release {release}");
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("fixtures/{release}.zip"));
        let directory = tempfile::tempdir().unwrap();
        zip::ZipArchive::new(File::open(path).unwrap()).unwrap().extract(&directory).unwrap();
        let state = State::decode(&fs::read(directory.path().join("backup")).unwrap()).unwrap();
        Self { directory, state }
    }

    fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    fn load_credentials(&self, node: &str) -> Credentials {
        Credentials::load(&self.get_path(&format!("nodes/{node}/credentials.json"))).unwrap()
    }

    /// Returns the node's id, keyring and disk.
    fn open_node(&self, name: &str) -> (NodeId, Arc<ClusterKeyring>, DiskState) {
        let credentials = self.load_credentials(name);
        let directory = self.get_path(&format!("nodes/{name}/data"));
        let (_, disk) = open_as_owner(&directory, &credentials).unwrap();
        assert!(!disk.is_damaged && !disk.has_damaged_files);
        let keyring = ClusterKeyring::from_credentials(&credentials.tls).unwrap();
        (self.state.snapshot.topology.find_node(name).unwrap().id, keyring.into(), disk)
    }

    fn get_user(&self, name: &str) -> &User {
        self.state.snapshot.find_user(name).unwrap()
    }

    fn get_channel_id(&self, name: &str) -> ChannelId {
        self.state.snapshot.find_channel(name).unwrap().id
    }

    /// Decompresses the only file in an archive directory of the control node.
    fn read_archive_file(&self, directory: &str) -> Vec<u8> {
        let directory = self.get_path("nodes/control-0/data").join(directory);
        let path = directory.read_dir().unwrap().next().unwrap().unwrap().path();
        let mut content = Vec::new();
        std::io::copy(&mut GzDecoder::new(File::open(path).unwrap()), &mut content).unwrap();
        content
    }
}

fn iter_fixtures() -> impl Iterator<Item = Fixture> {
    RELEASES.into_iter().map(Fixture::unpack)
}

#[test]
fn a_backup_has_the_routes_badges_call_and_patch() {
    for fixture in iter_fixtures() {
        let State { snapshot, badges, .. } = &fixture.state;
        let [soren, anna, mette, device] =
            [USER_NAME, "Anna", "Mette", "Rack 1"].map(|name| fixture.get_user(name));
        let [crane, first, second] =
            ["Kran 4", "Gang 1", "Gang 2"].map(|name| snapshot.find_channel(name).unwrap());
        assert_eq!((snapshot.users.len(), snapshot.channels.len()), (4, 4));
        assert!(crane.safety_critical && first.recorded && second.priority);
        assert!(mette.dispatcher && mette.muted && !anna.muted);
        assert_eq!([soren, anna].map(|user| user.number.as_deref()), [Some("1001"), Some("1002")]);
        assert_eq!(soren.channels, [first.id]);
        assert_eq!(anna.channels, [crane.id, first.id]);
        assert_eq!(mette.channels, [second.id]);
        assert_eq!(Vec::from_iter(first.patches.iter().map(|link| link.channel)), [second.id]);
        assert_eq!((device.holder, soren.device), (Some(soren.id), Some(device.id)));
        let call = snapshot.channels[&anna.call.unwrap()].call.unwrap();
        assert_eq!((call.caller, call.callee, call.is_answered), (soren.id, anna.id, true));
        assert_eq!([soren, anna, mette].map(|user| badges.has_badge(user)), [true, true, false]);

        // The stored key and hash still recognize the badge's text.
        let change = Operation::from(ChangeBadge { user: "Mette".into() });
        let hashes = badges.hash_assignments(&[], ["04A1B2C3D4"].into_iter()).unwrap();
        let command = ChangeCommand::new(&change.into());
        let command = ChangeCommand { badges: Some(hashes.into()), ..command };
        let result = fixture.state.clone().apply_request(&Request::new("key", command));
        assert!(result.unwrap_err().message.ends_with(&format!("belongs to {USER_NAME:?}")));
    }
}

#[test]
fn a_backup_has_the_emergencies_principals_schedule_and_history() {
    for fixture in iter_fixtures() {
        let state = &fixture.state;
        let alerts = state.alerts.iter_records();
        let mut alerts =
            Vec::from_iter(alerts.map(|record| {
                (record.alert.id.user, record.get_acknowledgement_time_ms().is_some())
            }));
        alerts.sort_unstable();
        assert_eq!(
            alerts,
            [(fixture.get_user(USER_NAME).id.0, true), (fixture.get_user("Anna").id.0, false)]
        );

        let account = state.find_account("mette").unwrap();
        assert!(verify_password("fixture password", Some(&account.password_hash)));
        assert_eq!((account.role(), account.sites.len()), (AccessRole::Dispatcher, 1));
        let mut tokens = Vec::from_iter(state.principals.tokens.values().map(|token| &token.name));
        tokens.sort_unstable();
        assert_eq!(tokens, ["admin", "board"]);
        let payload = &state.schedules.records.values().next().unwrap().payload;
        let expected = [Operation::unmute_user("Mette")];
        assert!(
            matches!(serde_json::from_slice(payload), Ok(ScheduledWork::Operations(operations)) if operations == expected)
        );

        let muted_at =
            state.get_key_result("token:admin", "fixture-mute").unwrap().clone().unwrap();
        let before = state.rebuild_snapshot(Version(muted_at.version.0 - 1)).unwrap();
        assert!(!before.find_user("Mette").unwrap().muted);
        assert_eq!(state.iter_restores().count(), 1);
    }
}

#[test]
fn a_backup_restores_into_its_own_cluster_and_into_a_new_one() {
    for fixture in iter_fixtures() {
        let (backup, bytes) = (&fixture.state, fs::read(fixture.get_path("backup")).unwrap());
        let other_ca = CertificateAuthority::generate().unwrap().get_certificate().to_owned();
        let own_ca = fixture.load_credentials("control-0").tls.ca_certificate;
        let is_own = |ca| is_own_backup((&bytes, backup), ca, &backup.snapshot.topology).unwrap();
        assert_eq!([&own_ca, &other_ca].map(|ca| is_own(ca)), [true, false]);

        let mut emptied = backup.clone();
        let removals = backup.snapshot.users.values();
        let removals =
            Change::from_iter(removals.map(|user| RemoveUser { user: user.name.to_string() }));
        emptied.apply_request(&Request::new("remove", &removals)).unwrap();
        let mut new_cluster = State::default();
        new_cluster.snapshot.topology = backup.snapshot.topology.clone();
        for (mut state, is_foreign) in [(emptied, false), (new_cluster, true)] {
            let options = RestoreOptions { is_foreign, revives_removed_users: true };
            let command = state.plan_restore(backup, options).unwrap().command;
            state.apply_request(&Request::new("restore", command)).unwrap();
            for expected in backup.snapshot.users.values() {
                let user = state.snapshot.find_user(&expected.name).unwrap();
                assert_eq!(
                    (user.muted, user.channels.len()),
                    (expected.muted, expected.channels.len())
                );
                assert_eq!(state.badges.has_badge(user), backup.badges.has_badge(expected));
                assert_eq!(user.headsets, if is_foreign { &[][..] } else { &expected.headsets });
            }
            assert_eq!(state.snapshot.iter_patches().count(), 1);
            assert!(state.find_account("mette").is_some());
            assert_eq!(state.schedules.iter_due(i64::MAX).count(), 1);
        }
    }
}

#[test]
fn a_backup_loses_no_byte_when_it_is_written_again() {
    for fixture in iter_fixtures() {
        let backup = fs::read(fixture.get_path("backup")).unwrap();
        let ca_certificate = State::read_backup_ca_certificate(&backup).unwrap().unwrap();
        assert_eq!(ca_certificate, fixture.load_credentials("control-0").tls.ca_certificate);
        let written = fixture.state.encode_backup(ca_certificate);
        assert!(State::decode(&written).unwrap() == fixture.state);
        // A decoder silently drops a field that it no longer knows. `written` may have further
        // bytes, and another format byte and SHA-256 checksum.
        let (content, mut written) = (&backup[1..backup.len() - 32], written.iter());
        assert_eq!(content.iter().position(|byte| !written.any(|other| other == byte)), None);
    }
}

#[test]
fn the_log_of_a_control_node_replays_to_the_state_that_the_release_computed() {
    for fixture in iter_fixtures() {
        let (node, keyring, disk) = fixture.open_node("control-0");
        let checkpoint_topology = quayvox_control::read_stored_topology(&disk.entries).unwrap();
        assert!(checkpoint_topology.revision < fixture.state.snapshot.topology.revision);
        let config = Config::new(node, fixture.load_credentials("control-0").topology, keyring);
        let mut control = Control::new(config, disk, 1, NOW).unwrap();
        // The only voter elects itself, and commits the tail of its log.
        for _ in 0..200 {
            let now = control.poll_timeout().unwrap();
            control.handle_timeout(now);
            while control.poll_write().is_some() {
                control.handle_write_result(now, Ok(()));
            }
        }
        assert_eq!(control.get_state().snapshot, fixture.state.snapshot);
        assert_eq!(control.get_state(), &fixture.state);
    }
}

#[test]
fn a_relay_replays_its_deltas_to_the_signed_routes() {
    for fixture in iter_fixtures() {
        let (node, keyring, disk) = fixture.open_node("relay-0-0");
        // The control group's signature covers the hash of the routes' whole content.
        let relay = Relay::new(RelayConfig::new(node, keyring), disk, 1, NOW);
        assert_eq!(relay.get_status().revision, Some(fixture.state.snapshot.revision));
    }
}

#[test]
fn a_recorder_verifies_and_decrypts_each_file() {
    for fixture in iter_fixtures() {
        let keys = SegmentKeys::from_credentials(&fixture.load_credentials("recorder-0")).unwrap();
        let directory = fixture.get_path("nodes/recorder-0/data");
        let store = Store::open(&directory, keys, &Default::default()).unwrap();
        let mut evidence = Evidence::default();
        let damage = store.verify_segments(|section| evidence.append_records(section)).unwrap();
        assert!(damage.is_empty());
        let source = (fixture.get_user("Anna").id.0, fixture.get_channel_id("Gang 1").0);
        let runs = evidence
            .runs
            .iter()
            .filter(|run| (run.span.source.talker, run.span.source.channel) == source);
        let frames = Vec::from_iter(runs.flat_map(|run| run.iter_frames()));
        assert!(frames.iter().all(|(_, payload)| !payload.is_empty()));
        // The burst lasted at least 0.5 s.
        assert!(frames.len() >= 24 && frames.iter().any(|(span, _)| span.is_last));
        let Evidence { receipts, alarms, coverage, .. } = &evidence;
        assert!(!receipts.is_empty() && !alarms.is_empty() && !coverage.is_empty());
    }
}

/// Starts the engine on `NAME.json` and its state file.
fn start_headset(fixture: &Fixture, name: &str, user_name: &str) -> Headset {
    let credentials = Credentials::load(&fixture.get_path(&format!("{name}.json"))).unwrap();
    let user = fixture.get_user(user_name);
    let identity = Identity::Headset { user: user.id, headset: user.headsets[0] };
    assert_eq!((credentials.parse_identity().unwrap(), &*credentials.name), (identity, user_name));
    let config =
        HeadsetConfig::new(user.id, user.headsets[0], credentials.site, credentials.topology);
    let state = fs::read(fixture.get_path(&format!("{name}.json.state"))).unwrap();
    Headset::with_state(config, Some(StoredState::decode(&state).unwrap()), 1, NOW)
}

/// Returns the tag and bytes of each field between the format byte and the CRC-32.
fn split_state_fields(file: &[u8]) -> Vec<(u32, Vec<u8>)> {
    let (mut remaining, mut fields) = (&file[1..file.len() - 4], Vec::new());
    while !remaining.is_empty() {
        let start = remaining;
        let (tag, wire_type) = prost::encoding::decode_key(&mut remaining).unwrap();
        prost::encoding::skip_field(wire_type, tag, &mut remaining, Default::default()).unwrap();
        fields.push((tag, start[..start.len() - remaining.len()].to_vec()));
    }
    fields
}

/// The engine uses the stored view, selection and alerts only once a relay answers.
#[test]
fn a_headset_resumes_its_settings_and_keeps_its_whole_state() {
    const VOLUME_TAG: u32 = 20;
    for fixture in iter_fixtures() {
        let mut headsets = [("anna", "Anna"), ("device", "Rack 1")]
            .map(|(name, user_name)| (name, start_headset(&fixture, name, user_name)));
        let status = headsets[0].1.get_status(NOW);
        assert_eq!(headsets[0].1.get_volume().get_percent(None), 80);
        assert_eq!(status.lone_worker_interval_s, Some(3600));
        for (name, headset) in &mut headsets {
            headset.set_volume(None, 50);
            let stored = fs::read(fixture.get_path(&format!("{name}.json.state"))).unwrap();
            let written = split_state_fields(&headset.poll_state_write().unwrap());
            let changed =
                split_state_fields(&stored).into_iter().filter(|field| !written.contains(field));
            assert_eq!(Vec::from_iter(changed.map(|(tag, _)| tag)), [VOLUME_TAG]);
        }
    }
}

fn collect_first_lineage(state: &State) -> Vec<Arc<AuditRecord>> {
    let records = state.audit.iter().filter(|record| record.get_revision().lineage.0 == 1);
    let records = Vec::from_iter(records);
    assert!(records.len() > 10);
    records
}

#[test]
fn the_audit_archive_has_the_columns_and_rows_that_this_build_writes() {
    // The wording of the last column, the operation, differs between releases.
    let collect_rows = |csv: &[u8]| {
        let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(csv);
        let rows = reader.records().map(Result::unwrap);
        Vec::from_iter(
            rows.map(|row| (row.len(), Vec::from_iter(row.iter().take(4).map(String::from)))),
        )
    };
    for fixture in iter_fixtures() {
        let data_directory = fixture.get_path("nodes/control-0/data");
        assert_eq!(
            set_damaged_files_aside(&data_directory.join("audit-archive"), &data_directory),
            0
        );
        let records = collect_first_lineage(&fixture.state);
        let rows =
            records.iter().map(|record| describe_record(record, usize::MAX, |_| true).unwrap());
        let expected = collect_rows(&write_csv(rows, &[], None).unwrap());
        assert_eq!(collect_rows(&fixture.read_archive_file("audit-archive")), expected);
    }
}

#[test]
fn the_route_archive_returns_the_records_that_the_log_has_dropped() {
    // 0.2.0 has no such archive.
    for fixture in iter_fixtures().skip(1) {
        let mut trimmed = fixture.state.clone();
        let change = Change { operations: vec![Operation::mute_user("Mette"); 10_000] };
        for key in ["1", "2", "3", "4"] {
            trimmed.apply_request(&Request::new(key, &change)).unwrap();
        }
        trimmed.trim_audit(0);
        assert!(trimmed.audit.iter().all(|record| record.get_revision().lineage.0 > 1));
        trimmed.audit.prepend_segments(&fixture.read_archive_file("route-archive")).unwrap();
        assert_eq!(collect_first_lineage(&trimmed), collect_first_lineage(&fixture.state));
    }
}

#[test]
fn the_last_report_of_a_device_is_loaded() {
    for fixture in iter_fixtures() {
        let sightings = Sightings::load_file(&fixture.get_path("nodes/control-0/data"));
        let sighting = sightings.find_sighting(fixture.get_user("Rack 1").id).unwrap();
        assert_eq!(sighting.software_version.as_deref(), Some("0.2.0"));
    }
}
