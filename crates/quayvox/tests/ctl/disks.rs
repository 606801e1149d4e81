//! Real nodes on damaged, empty and foreign data directories.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Output, Stdio};

use quayvox_node::disk::{DATABASE_FILE_NAME, count_damaged_files, read_stored_records};
use quayvox_protocol::storage::{MANIFEST_KEY, Manifest, verify_records};
use quayvox_routing::Role;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

const PAGE_SIZE: usize = 4096;
const RECOVER: &str = "recover --node-credentials nodes/control-0/credentials.json";

fn get_database_path(cluster: &DevCluster, name: &str) -> PathBuf {
    cluster.get_node(name).data_dir.join(DATABASE_FILE_NAME)
}

fn edit_database(cluster: &DevCluster, name: &str, edit_file: impl FnOnce(&mut Vec<u8>)) {
    let path = get_database_path(cluster, name);
    let mut file = fs::read(&path).unwrap();
    edit_file(&mut file);
    fs::write(path, file).unwrap();
}

fn restore_disk(cluster: &DevCluster, name: &str, backup_path: PathBuf) -> Output {
    let mut command = create_command(&[]);
    command.args(&cluster.get_node(name).command[1..]).arg("--restore-disk");
    command.arg(backup_path).output().unwrap()
}

fn wait_until_converged(cluster: &DevCluster, version: &Value) {
    cluster.wait_for_result("status", |status| {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.all(|node| node["applied_version"] == *version && node["health"] == "healthy")
    });
}

fn wait_until_confirmation_is_needed(cluster: &DevCluster) {
    cluster.wait_for_result(RECOVER, |statuses| {
        let messages = (0..3).filter_map(|index| statuses[index]["status"]["message"].as_str());
        messages.filter(|message| message.contains("recover --confirm")).count() == 3
    });
    cluster.expect_failure("user add Refused --timeout-ms 4500", 3, "refused");
}

fn wait_for_repair_report(cluster: &DevCluster, name: &str) {
    cluster.wait_for_result("status", |status| {
        let mut problems = status["problems"].as_array().unwrap().iter();
        problems.any(|problem| problem["kind"] == "disk_repaired" && problem["subject"] == *name)
    });
}

fn check_random_damage(seeds: Range<u64>) {
    let seed_count = seeds.end - seeds.start;
    let mut cluster = DevCluster::start(&[]);
    let names = [Role::Control, Role::Relay].map(|role| cluster.list_node_names(role)).concat();
    let (mut expected_users, mut detected_count) = (Vec::new(), 0);
    for seed in seeds {
        let mut random = SmallRng::seed_from_u64(seed);
        let name = &names[seed as usize % names.len()];
        cluster.signal_node(name, [libc::SIGKILL, libc::SIGTERM][seed as usize % 2]);
        cluster.wait_for_node_exit(name);
        edit_database(&cluster, name, |file| {
            let offsets = Vec::from_iter((0..file.len()).filter(|&offset| file[offset] != 0));
            let offset = *offsets.choose(&mut random).unwrap();
            match seed % 3 {
                0 => file.truncate(offset),
                1 => file[offset] ^= 1 << random.random_range(0..8),
                _ => file[offset / PAGE_SIZE * PAGE_SIZE..][..PAGE_SIZE].fill(0),
            }
        });
        cluster.restart_node(name);
        let user = format!("user-{seed:04}");
        wait_until_converged(&cluster, &cluster.run_line(&format!("user add {user}"))["version"]);
        expected_users.push(user);
        let damaged_path = get_database_path(&cluster, name).with_extension("redb.damaged-1");
        if fs::remove_file(damaged_path).is_ok() {
            detected_count += 1;
            wait_for_repair_report(&cluster, name);
        }
    }
    println!("{detected_count} of {seed_count} databases were set aside");
    assert!(detected_count >= seed_count / 3);
    assert_eq!(collect_field(&cluster.run_line("user list"), "name"), expected_users);
}

#[test]
fn a_repaired_disk_is_still_reported_after_a_restart() {
    let mut cluster = DevCluster::start(&[]);
    for role in [Role::Relay, Role::Control] {
        let name = &cluster.list_node_names(role)[0];
        for is_damaged in [true, false] {
            cluster.signal_node(name, libc::SIGKILL);
            cluster.wait_for_node_exit(name);
            if is_damaged {
                edit_database(&cluster, name, |file| file.truncate(PAGE_SIZE));
            }
            cluster.restart_node(name);
            let result = cluster.run_line(&format!("user add {name}-{is_damaged}"));
            wait_until_converged(&cluster, &result["version"]);
        }
        wait_for_repair_report(&cluster, name);
    }
}

#[test]
fn nodes_recover_from_random_damage() {
    check_random_damage(0..10);
}

#[test]
#[ignore = "takes several minutes"]
fn nodes_recover_from_much_random_damage() {
    std::thread::scope(|scope| {
        for part in 0..5 {
            scope.spawn(move || check_random_damage(part * 200..(part + 1) * 200));
        }
    });
}

#[test]
fn flipped_name_is_never_served_and_a_damaged_majority_needs_confirmation() {
    let mut cluster = DevCluster::start(&[]);
    let names = cluster.list_node_names(Role::Control);
    for (damaged_count, user) in [(1, "Annabelle"), (2, "Bartholomew")] {
        wait_until_converged(&cluster, &cluster.run_line(&format!("user add {user}"))["version"]);
        names.iter().for_each(|name| cluster.kill_node(name));
        for name in &names[..damaged_count] {
            edit_database(&cluster, name, |file| {
                let find_user = |file: &[u8]| {
                    file.windows(user.len()).position(|bytes| bytes == user.as_bytes())
                };
                while let Some(offset) = find_user(file) {
                    file[offset] ^= 4;
                }
            });
        }
        for name in &names {
            fs::remove_dir_all(&cluster.get_node(name).runtime_dir).unwrap();
            cluster.restart_node(name);
        }
        if damaged_count > 1 {
            wait_until_confirmation_is_needed(&cluster);
            cluster.run_line(&format!("{RECOVER} --confirm"));
        }
        assert_eq!(cluster.wait_until_healthy()["lineage"] == 1, damaged_count == 1);
        cluster.run_line(&format!("mute {user}"));
        assert_eq!(count_damaged_files(&cluster.get_node(&names[0]).data_dir), damaged_count);
    }
}

#[test]
fn backup_restarts_a_cluster_whose_control_disks_are_all_truncated() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_lines(&["user add Anna", "backup --output port.backup"]);
    wait_until_converged(&cluster, &cluster.run_line("user add Later")["version"]);
    let names = cluster.list_node_names(Role::Control);
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in &names {
        edit_database(&cluster, name, |file| file.truncate(PAGE_SIZE));
        expect_success(restore_disk(&cluster, name, cluster.get_path("port.backup")));
        cluster.restart_node(name);
    }
    wait_until_confirmation_is_needed(&cluster);
    cluster.run_line(&format!("{RECOVER} --confirm"));
    assert_eq!(collect_field(&cluster.run_line("user list"), "name"), ["Anna", "Later"]);
}

#[test]
fn node_refuses_the_database_of_another_cluster() {
    let [cluster, other] = [(); 2].map(|()| DevCluster::start(&["--control-nodes", "1"]));
    for name in ["relay-0-0", "control-0"] {
        [&cluster, &other].iter().for_each(|cluster| cluster.kill_node(name));
        let foreign = fs::read(get_database_path(&other, name)).unwrap();
        fs::write(get_database_path(&cluster, name), &foreign).unwrap();
        let output = create_command(&[]).args(&cluster.get_node(name).command[1..]).output();
        assert_failure(output.unwrap(), 1, "another cluster");
        assert!(fs::read(get_database_path(&cluster, name)).unwrap() == foreign);
    }
}

#[test]
fn node_refuses_damaged_or_foreign_keys_and_backups_and_the_other_roles_database() {
    let [cluster, other] = [(); 2].map(|()| DevCluster::start(&["--control-nodes", "1"]));
    other.run_line("backup --output port.backup");
    let names = ["control-0", "relay-0-0"];
    names.iter().for_each(|name| cluster.kill_node(name));
    let expect_refusal = |name: &str, path: PathBuf, contents: &[u8], message: &str| {
        let original = fs::read(&path).unwrap();
        fs::write(&path, contents).unwrap();
        let mut command = create_command(&[]);
        command.args(&cluster.get_node(name).command[1..]).stderr(Stdio::piped());
        let mut node = ChildGuard::spawn(&mut command);
        let status = wait_for_value("the node exits", || node.0.try_wait().unwrap());
        let error = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
        assert!(status.code() == Some(1) && error.contains(message), "{status}: {error}");
        assert!(fs::read(&path).unwrap() == contents);
        fs::write(&path, original).unwrap();
    };

    let key_path = "nodes/control-0/ca-key.pem";
    let foreign_key = fs::read(other.get_path(key_path)).unwrap();
    expect_refusal(names[0], cluster.get_path(key_path), &foreign_key, "another cluster");
    for (name, other_name) in names.into_iter().zip(names.into_iter().rev()) {
        let database = fs::read(get_database_path(&cluster, other_name)).unwrap();
        expect_refusal(name, get_database_path(&cluster, name), &database, "the other role");
        for field in ["certificate", "ca_certificate"] {
            let path = cluster.get_path(&format!("nodes/{name}/credentials.json"));
            let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            let mut pem = get_text(&file["tls"][field]);
            // The certificate ends with its signature.
            let offset = pem[..pem.len() - 40].rfind(char::is_lowercase).unwrap();
            pem[offset..=offset].make_ascii_uppercase();
            file["tls"][field] = pem.into();
            expect_refusal(name, path, file.to_string().as_bytes(), "certificate is damaged");
        }
    }

    fs::remove_dir_all(&cluster.get_node(names[0]).data_dir).unwrap();
    let output = restore_disk(&cluster, names[0], other.get_path("port.backup"));
    assert_failure(output, 1, "another cluster");
    assert!(!get_database_path(&cluster, names[0]).exists());
}

#[test]
fn restored_minority_does_not_hide_a_lost_majority() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_line("backup --output port.backup");
    wait_until_converged(&cluster, &cluster.run_line("user add Anna")["version"]);
    let names = ["control-0", "control-1", "control-2", "relay-0-0", "relay-0-1"];
    names[2..].iter().for_each(|name| cluster.kill_node(name));
    cluster.run_line("user add Lost");
    for name in &names[..2] {
        cluster.kill_node(name);
        fs::remove_dir_all(&cluster.get_node(name).data_dir).unwrap();
    }
    expect_success(restore_disk(&cluster, names[0], cluster.get_path("port.backup")));
    names.iter().for_each(|name| cluster.restart_node(name));
    cluster.wait_for_result(RECOVER, |statuses| {
        statuses[0]["status"]["message"].as_str().is_some_and(|text| text.contains("--confirm"))
    });
    cluster.run_line(&format!("{RECOVER} --confirm"));
    assert_ne!(cluster.wait_until_healthy()["lineage"], 1);
    assert_eq!(collect_field(&cluster.run_line("user list"), "name"), ["Anna"]);
}

#[test]
fn flips_in_each_kind_of_stored_record_are_detected() {
    check_flips_in_records(500);
}

#[test]
#[ignore = "takes a minute"]
fn flip_in_each_byte_of_each_stored_record_is_detected() {
    check_flips_in_records(usize::MAX);
}

/// Flips up to `max_flip_count` evenly spaced bytes of each record, one at a time.
fn check_flips_in_records(max_flip_count: usize) {
    let mut cluster = DevCluster::start(&[]);
    let operations = ["mute", "unmute"].map(|op| json!({ "op": op, "user": "Anna" }));
    cluster.write_batch("batch.json", Vec::from_iter(operations.into_iter().cycle().take(10_000)));
    cluster.run_lines(&[
        "user add Anna",
        "apply batch.json",
        "apply batch.json",
        "apply batch.json",
    ]);
    // An admission writes a checkpoint, and with it the audit segment.
    cluster.kill_node("control-0");
    fs::remove_file(get_database_path(&cluster, "control-0")).unwrap();
    cluster.restart_node("control-0");
    wait_until_converged(&cluster, &cluster.run_line("user add Carl")["version"]);
    cluster.expect_failure("mute Nobody", 1, "does not exist");
    wait_until_converged(&cluster, &cluster.run_line("user add Dora")["version"]);
    for (name, expected_prefixes) in [
        ("control-0", ["control/audit/", "control/checkpoint", "control/log/", "control/metadata"]),
        ("relay-0-0", ["delta/", "format", "rejections", "snapshot"]),
    ] {
        cluster.kill_node(name);
        let records =
            read_stored_records(&fs::read(get_database_path(&cluster, name)).unwrap()).unwrap();
        let cluster_id = Manifest::from_record(&records[MANIFEST_KEY]).unwrap().get_cluster();
        let intact = verify_records(cluster_id, records.clone());
        assert!(!intact.has_damage);
        for prefix in expected_prefixes {
            assert!(records.keys().any(|key| key.starts_with(prefix.as_bytes())), "{prefix}");
        }
        for (key, record) in &records {
            let (mut others, mut expected) = (records.clone(), intact.entries.clone());
            others.remove(key);
            expected.remove(key);
            let size = key.len() + record.len();
            for index in (0..size).step_by(size.div_ceil(max_flip_count)) {
                let (mut bytes, mut damaged) = ([&key[..], record].concat(), others.clone());
                bytes[index] ^= 1 << (index % 8);
                let record = bytes.split_off(key.len());
                damaged.entry(bytes).or_insert(record.into());
                let verified = verify_records(cluster_id, damaged);
                assert!(verified.has_damage && verified.entries == expected, "{key:?} at {index}");
            }
        }
    }
}
