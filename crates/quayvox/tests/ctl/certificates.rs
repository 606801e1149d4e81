//! Renewal, discovery of replaced relays, expiry, and rotation of the CA.

use std::fs;
use std::process::Stdio;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quayvox_api::types::IssuedCredentials;
use quayvox_api::{Client, ClientConfig, ClusterFile, check_credentials_blocking};
use quayvox_node::Credentials;
use quayvox_node::pki::{CertificateAuthority, SigningRequest, Subject};
use quayvox_node::renewal::build_check;
use quayvox_node::trust::split_pem;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Role, SiteId};

use crate::fixture::*;
use crate::operations::start_new_node;

const DAY: Duration = Duration::from_hours(24);

fn load_credentials(cluster: &DevCluster, name: &str) -> Credentials {
    Credentials::load(&cluster.get_path(&format!("{name}.json"))).unwrap()
}

fn load_authority(cluster: &DevCluster) -> CertificateAuthority {
    let key_path = cluster.get_path("nodes/control-0/ca-key.pem");
    CertificateAuthority::load(&cluster.file.ca_certificate, &key_path).unwrap()
}

fn enrol_headset(cluster: &DevCluster, user: &str) -> Credentials {
    cluster.run_lines(&[
        &format!("user add {user}"),
        &format!("user credentials {user} --output {user}.json"),
    ]);
    load_credentials(cluster, user)
}

fn set_remaining_days(cluster: &DevCluster, credentials: &mut Credentials, day_count: u32) {
    let expires_at = SystemTime::now() + day_count * DAY;
    let subject = Subject { identity: credentials.parse_identity().unwrap(), expires_at };
    credentials.replace_tls(load_authority(cluster).issue_credentials(&subject).unwrap());
}

fn remove_control_nodes(credentials: &mut Credentials) {
    Arc::make_mut(&mut credentials.topology).nodes.retain(|_, node| node.role == Role::Relay);
}

/// Saves `credentials` as `NAME.json`. `clock` is in libfaketime's format.
fn spawn_headset(
    cluster: &DevCluster,
    name: &str,
    credentials: &Credentials,
    clock: Option<&str>,
) -> ChildGuard {
    let path = cluster.get_path(&format!("{name}.json"));
    credentials.save(&path).unwrap();
    let mut command =
        create_command(&["headset", "--input=none", "--output=none", "--credentials"]);
    command.arg(&path).stdin(Stdio::piped());
    if let Some(clock) = clock {
        command.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
        command.env("FAKETIME", clock).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    }
    ChildGuard::spawn(command.stdout(fs::File::create(path.with_extension("events")).unwrap()))
}

fn build_device_config(cluster: &DevCluster, credentials: &Credentials) -> ClientConfig {
    let identity = Some((credentials.tls.certificate.clone(), credentials.tls.private_key.clone()));
    let config = ClusterFile::read_file(&cluster.get_cluster_path()).unwrap().to_client_config();
    ClientConfig { identity, token: None, timeout: TIMEOUT, ..config }
}

/// Returns whether the API answers a check of `credentials` with a certificate.
fn send_check(cluster: &DevCluster, credentials: &Credentials) -> Result<bool, String> {
    let config = build_device_config(cluster, credentials);
    let check = build_check(credentials, &SigningRequest::generate().unwrap().request).unwrap();
    let result = check_credentials_blocking(config, &[check]).unwrap().remove(0);
    result.map(|update| update.certificate.is_some()).map_err(|error| error.to_string())
}

fn has_problem(status: &Value, kind: &str) -> bool {
    collect_field(&status["problems"], "kind").contains(&kind.into())
}

#[test]
fn an_expiring_certificate_is_reported_and_renews_through_a_relay_with_a_wrong_clock() {
    let cluster = DevCluster::start(&["--control-nodes=1"]);
    let devices = [("Anna", "@1970-01-02 00:00:00"), ("Bo", "-300d")].map(|(user, clock)| {
        let mut credentials = enrol_headset(&cluster, user);
        set_remaining_days(&cluster, &mut credentials, 30);
        remove_control_nodes(&mut credentials);
        assert_eq!(send_check(&cluster, &credentials), Ok(true));
        (user, credentials, clock)
    });
    assert!(has_problem(&cluster.run_line("status"), "certificate_expiring"));
    cluster.wait_for_result("ca certificates", |devices| {
        collect_field(devices, "name")[..2] == ["Anna", "Bo"]
    });

    let _headsets = devices
        .map(|(user, credentials, clock)| spawn_headset(&cluster, user, &credentials, Some(clock)));
    cluster.wait_for_result("status", |status| !has_problem(status, "certificate_expiring"));
    for user in ["Anna", "Bo"] {
        let credentials = load_credentials(&cluster, user);
        assert!(
            credentials.tls.parse_subject().unwrap().expires_at > SystemTime::now() + 364 * DAY
        );
        assert_eq!(credentials.topology.iter_nodes(Role::Control).count(), 0);
    }
}

#[test]
fn a_headset_that_was_off_finds_a_replaced_relay() {
    let cluster = DevCluster::start(&["--control-nodes=1", "--relays-per-site=1"]);
    let [mut anna, bo] = ["Anna", "Bo"].map(|user| enrol_headset(&cluster, user));
    remove_control_nodes(&mut anna);
    cluster.kill_node("relay-0-0");
    let token = get_text(&cluster.run_line("node replace relay-0-0")["token"]);
    cluster.run_line(&format!("node enrol {token} --directory new --runtime-dir new-run"));
    let relay = ChildGuard::spawn(
        create_command(&["relay", "--config"]).arg(cluster.get_path("new/node.toml")),
    );
    let _anna = spawn_headset(&cluster, "Anna", &anna, None);
    cluster.wait_for_headset_event("Anna", "view_applied");

    drop(relay);
    let _relay = start_new_node(&cluster, "replace relay-0-0", "relay");
    let _bo = spawn_headset(&cluster, "Bo", &bo, None);
    cluster.wait_for_headset_event("Bo", "view_applied");
}

#[test]
fn a_node_keeps_its_identity_at_a_new_address_with_a_dns_name() {
    let mut cluster = DevCluster::start(&["--relays-per-site=1"]);
    let mut ports = quayvox_cluster::ports::PortAllocator::new(
        [127, 0, 0, 1].into(),
        quayvox_cluster::ports::DEFAULT_PORT_RANGE,
    );
    let ids = collect_field(&cluster.wait_until_healthy()["nodes"], "id");
    for name in ["control-0", "relay-0-0"] {
        let address = ports.allocate_address().unwrap();
        cluster.run_line(&format!("node update {name} --address localhost:{}", address.port()));
        wait_until("the node has saved its new address", || {
            let topology =
                load_credentials(&cluster, &format!("nodes/{name}/credentials")).topology;
            let node = topology.find_node(name).unwrap();
            (node.address, node.host.as_deref()) == (address, Some("localhost"))
        });
        cluster.kill_node(name);
        cluster.wait_for_result("status", |status| has_problem(status, "node_unreachable"));
        cluster.restart_node(name);
        assert_eq!(collect_field(&cluster.wait_until_healthy()["nodes"], "id"), ids);
    }
    cluster.run_line("user add Anna");
    cluster.start_headset("Anna");

    cluster.kill_node("control-0");
    // The next node to answer may not have heard from the restarted relay yet.
    cluster.wait_for_result("status", |status| {
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == "control-0" && node["health"] == "unreachable")
    });
    let address = ports.allocate_address().unwrap();
    cluster.expect_failure(&format!("node update control-1 --address {address}"), 1, "no majority");
}

#[test]
fn only_the_key_that_enrolled_is_accepted_in_a_rotation() {
    let cluster = DevCluster::start(&["--control-nodes=1", "--relays-per-site=1"]);
    let authority = load_authority(&cluster);
    let certify_other_key = |identity| {
        let tls = authority.issue_credentials(&Subject::new(identity)).unwrap();
        Credentials::new("other", SiteId(0), Arc::default(), tls)
    };

    // Another key checks in between a node's replacement and its enrolment.
    cluster.kill_node("relay-0-0");
    let token = get_text(&cluster.run_line("node replace relay-0-0")["token"]);
    let topology = block_on(cluster.create_client().get_snapshot()).unwrap().topology;
    let other_relay = certify_other_key(topology.find_node("relay-0-0").unwrap().into());
    assert_eq!(send_check(&cluster, &other_relay), Ok(false));
    cluster.run_line(&format!("node enrol {token} --directory new --runtime-dir new-run"));

    // Another key repeats the signing request with which a headset enrolled.
    cluster.run_line("user add Anna");
    let request = SigningRequest::generate().unwrap().request;
    let token = &cluster.run_line("user enrol Anna")["token"];
    let body = json!({ "token": token, "certificate_request": request });
    let issued = cluster.post_json("/v1/enrol/headset", body).unwrap();
    let anna = &serde_json::from_value::<IssuedCredentials>(issued).unwrap().headsets[0];
    let other_headset =
        certify_other_key(Identity::Headset { user: anna.user, headset: anna.headset });
    let client = Client::new(build_device_config(&cluster, &other_headset)).unwrap();
    block_on(client.renew_certificate(&request)).unwrap();

    cluster.wait_for_result("ca status", |status| status["pending_devices"] == json!([]));
    let body = json!({ "key": "rotation", "phase": "adding_trust", "confirmed": false });
    cluster.post_json("/v1/ca/rotation", body).unwrap();
    let refusals = [other_relay, other_headset].map(|credentials| {
        send_check(&cluster, &credentials).is_err_and(|error| error.contains("lacks the key"))
    });
    assert_eq!(refusals, [true, true]);
}

#[test]
fn rotation_waits_for_headsets_and_ends_the_old_authoritys_trust() {
    let mut cluster = DevCluster::start(&[]);
    let [mut anna, bo, carl] = ["Anna", "Bo", "Carl"].map(|user| enrol_headset(&cluster, user));
    remove_control_nodes(&mut anna);
    let old_authority = load_authority(&cluster);
    let mut unrecorded = bo.clone();
    unrecorded.tls = old_authority.issue_credentials(&bo.tls.parse_subject().unwrap()).unwrap();
    assert_eq!(send_check(&cluster, &unrecorded), Ok(false));
    let _anna = spawn_headset(&cluster, "Anna", &anna, None);

    cluster.expect_failure("ca rotate", 5, "--confirm");
    let wait_for_pending = |expected: &[&str]| {
        cluster.wait_for_result("ca status", |status| {
            collect_field(&status["pending_devices"], "name") == expected
        })
    };
    assert_eq!(wait_for_pending(&["Bo", "Carl"])["phase"], "renewing_headsets");
    assert!(has_problem(&cluster.run_line("status"), "rotation_unfinished"));
    assert!(send_check(&cluster, &unrecorded).unwrap_err().contains("lacks the key"));
    let _bo = spawn_headset(&cluster, "Bo", &bo, None);
    wait_for_pending(&["Carl"]);
    // A slow relay delivers a check of Bo's previous certificate.
    assert_eq!(send_check(&cluster, &bo), Ok(true));
    assert_eq!(collect_field(&cluster.run_line("ca status")["pending_devices"], "name"), ["Carl"]);

    let status = cluster.run_line("ca rotate --confirm");
    assert_eq!(status["phase"], "finished");
    for name in cluster.list_node_names(Role::Control) {
        let keys =
            fs::read_to_string(cluster.get_path(&format!("nodes/{name}/ca-key.pem"))).unwrap();
        assert!(
            split_pem(&keys).count() == 1 && !keys.contains(&old_authority.export_private_key())
        );
    }
    for node in cluster.file.nodes.clone() {
        cluster.kill_node(&node.name);
        cluster.restart_node(&node.name);
    }
    cluster.run_line("user add Dora");
    cluster.start_headset("Dora");
    // A relay reports damage if the new CA has not signed its stored routes.
    assert!(
        !fs::read_to_string(cluster.get_log_path("relay-0-0"))
            .unwrap()
            .contains("ignoring stored routes")
    );

    unrecorded.tls.ca_certificate += &get_text(&status["ca_certificate"]);
    for (name, credentials) in [("Carl", &carl), ("unrecorded", &unrecorded)] {
        let _headset = spawn_headset(&cluster, name, credentials, None);
        cluster.wait_for_headset_event(name, "missed a rotation");
        cluster.wait_for_headset_event(name, "credentials_refused");
    }
}

#[test]
fn an_interrupted_rotation_exits_with_5_and_its_end_revokes_enrolment_tokens() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["user add Anna", "user enrol Anna"]);
    expect_success(cluster.run_with_input("account add Mette --role admin", "a long password"));
    let session = expect_success(cluster.run_with_input("sign-in Mette", "a long password"));
    let output = cluster.run_with_input(&format!("--token {} ca rotate", session.trim()), "");
    assert_failure(output, 5, "repeat this command");
    cluster.run_line("ca rotate");
    assert_eq!(cluster.run_line("enrolment list"), json!([]));
}
