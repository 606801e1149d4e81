//! Enrolment, renewal, revocation, and errors at start.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Output;
use std::time::{Duration, SystemTime};

use quayvox_node::Credentials;
use quayvox_node::pki::CertificateAuthority;

use crate::fixtures::*;

const DAY: Duration = Duration::from_hours(24);

#[track_caller]
fn assert_error(output: Output, expected_text: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && message.contains(expected_text), "{message}");
}

#[test]
fn a_token_enrols_one_headset_which_can_be_revoked() {
    let (cluster, [_]) = start_crew(1, ["anna"]);
    let token = run_ctl(&cluster, "user enrol anna")["token"].as_str().unwrap().to_owned();
    let enrol_headset = |path: &Path| {
        create_command(&["headset", "enrol", &token, "--credentials"]).arg(path).output().unwrap()
    };
    let path = cluster.get_path("enrolled.json");
    assert_error(enrol_headset(&cluster.get_path("missing/enrolled.json")), "cannot write");
    expect_success(enrol_headset(&path));
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_error(enrol_headset(&path), "--force");
    assert_error(enrol_headset(&cluster.get_path("second.json")), "token");

    let mut headset = HeadsetProcess::start(&path, "none", "");
    headset.wait_for_event(json!({"event": "view_applied", "channels": ["crew"]}));
    run_ctl(&cluster, "user revoke anna");
    wait_until("a refusal names both causes and their remedies", || {
        let event = headset.wait_for_event(json!({"event": "relay_unavailable"}));
        ["enrolment yet (wait", "revoked (enrol it again"]
            .iter()
            .all(|expected_text| event["reason"].as_str().unwrap().contains(expected_text))
    });
    wait_until("the link alarm sounds", || headset.count_events(json!({"cue": "link_lost"})) > 0);
}

#[test]
fn a_certificate_past_its_half_life_is_renewed() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let mut credentials = Credentials::load(&anna).unwrap();
    let authority = CertificateAuthority::load(
        &credentials.tls.ca_certificate,
        &cluster.get_path("nodes/control-0/ca-key.pem"),
    )
    .unwrap();
    let mut subject = credentials.tls.parse_subject().unwrap();
    subject.expires_at = SystemTime::now() + 180 * DAY;
    credentials.tls = authority.issue_credentials(&subject).unwrap();
    credentials.save(&anna).unwrap();

    let headset = HeadsetProcess::start(&anna, "none", "");
    wait_until("the file has a new key", || {
        Credentials::load(&anna).unwrap().tls.private_key != credentials.tls.private_key
    });
    drop(headset);
    let renewed_subject = Credentials::load(&anna).unwrap().tls.parse_subject().unwrap();
    assert_eq!(renewed_subject.identity, subject.identity);
    let lifetime = renewed_subject.expires_at.duration_since(SystemTime::now()).unwrap();
    assert!(lifetime.abs_diff(365 * DAY) < DAY);
    assert_eq!(HeadsetProcess::start(&anna, "none", "").get_status()["user"], "anna");
}

#[test]
#[ignore = "needs IPv6"]
fn a_dual_stack_bind_address_reaches_ipv4_relays() {
    let (_cluster, [anna]) = start_crew(1, ["anna"]);
    let mut headset = HeadsetProcess::start(&anna, "none", "--bind [::]:0");
    assert_eq!(headset.get_status()["user"], "anna");
}

#[test]
fn errors_at_start_name_the_cause() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let text_path = cluster.get_cluster_path();
    let no_input = Path::new("none");
    for (credentials, input, options, expected_text) in [
        (&text_path, no_input, "", "not a valid credentials file"),
        (&anna, no_input, "--site north", r#"--site must be one of ["site-0"], got "north""#),
        (&anna, &text_path, "", "as a PCM WAV file"),
        (&anna, &text_path, &format!("--output {}", text_path.display()), "would overwrite"),
        (&anna, no_input, "--output missing-card", "quayvox headset devices"),
        (
            &anna,
            no_input,
            &format!("--button talk={}:KEY_F1", anna.display()),
            "not an input device",
        ),
    ] {
        assert_error(
            HeadsetProcess::create_command(credentials, input, options).output().unwrap(),
            expected_text,
        );
    }
}

#[test]
fn a_rack_token_enrols_its_count_of_devices_and_takes_over_none() {
    let (cluster, [_]) = start_crew(2, ["anna"]);
    let create_token = |options: &str| {
        let issued = run_ctl(&cluster, &format!("device enrol-rack --site site-0 {options}"));
        issued["token"].as_str().unwrap().to_owned()
    };
    let enrol_device = |token: &str, label: &str| {
        let mut command = create_command(&["headset", "enrol", token, "--force", "--label", label]);
        command.arg("--credentials").arg(cluster.get_path("unit.json")).output().unwrap()
    };
    for arguments in ["A1 --site site-0", "B1 --site site-1", "held --site site-0"] {
        run_ctl(&cluster, &format!("device add {arguments}"));
    }
    run_ctl(&cluster, "device assign held anna");
    let token = create_token("--count 3");
    expect_success(enrol_device(&token, "a1"));
    expect_success(enrol_device(&token, " A2 "));
    run_ctl(&cluster, "device revoke A2");
    for (label, cause) in [
        ("A1", "already enrolled"),
        ("A2", "was revoked"),
        ("B1", "another site"),
        ("anna", "no pooled device"),
        ("held", "assigned to a user"),
        ("", "name"),
    ] {
        assert_error(enrol_device(&token, label), cause);
    }
    let arguments = ["headset", "enrol", &token, "--credentials"];
    assert_error(
        create_command(&arguments).arg(cluster.get_path("other.json")).output().unwrap(),
        "label",
    );
    let rack = json!({"site": "site-0", "remaining_count": 1});
    assert_eq!(run_ctl(&cluster, "enrolment list")[0]["rack"], rack);
    expect_success(enrol_device(&token, "A3  b"));
    assert_error(enrol_device(&token, "A4"), "already been used");
    let device = &run_ctl(&cluster, "device list --search A3")[0];
    assert_eq!(device["label"], "A3 b");
    assert_eq!((&device["site"], &device["enrolled"]), (&json!("site-0"), &json!(true)));

    let token = create_token("--count 9");
    expect_success(enrol_device(&token, "A2"));
    let id = run_ctl(&cluster, "enrolment list")[0]["id"].as_str().unwrap().to_owned();
    run_ctl(&cluster, &format!("enrolment revoke {id}"));
    assert_error(enrol_device(&token, "A4"), "revoked");
    let token = create_token("--count 9 --lifetime-s 1");
    wait_until("the token expires", || run_ctl(&cluster, "enrolment list") == json!([]));
    assert_error(enrol_device(&token, "A4"), "expired");
}

#[test]
fn a_service_retries_its_enrolment_until_the_cluster_answers_and_survives_a_lost_reply() {
    let mut cluster = DevCluster::start(&["--control-nodes", "1"]);
    let token =
        run_ctl(&cluster, "device enrol-rack --count 1")["token"].as_str().unwrap().to_owned();
    let path = cluster.get_path("unit.json");
    let pending_path = path.with_added_extension("enrolling");
    let start_service = || {
        let mut command = HeadsetProcess::create_command(&path, "none", "--no-cues");
        command.env("QUAYVOX_ENROLMENT_TOKEN", &token).env("QUAYVOX_LABEL", "A17");
        HeadsetProcess::spawn(&mut command)
    };
    cluster.kill_node("control-0");
    let (user, pending_key) = std::thread::scope(|scope| {
        let service = scope.spawn(|| start_service().get_status()["user"].clone());
        let key =
            wait_for_value("the service stores its key", || std::fs::read(&pending_path).ok());
        cluster.restart_node("control-0");
        (service.join().unwrap(), key)
    });
    assert_eq!(user, "A17");
    assert!(!pending_path.exists());

    // These are the files after a crash between the commit and the reply.
    std::fs::remove_file(&path).unwrap();
    std::fs::write(&pending_path, pending_key).unwrap();
    drop(start_service());
    cluster.kill_node("control-0");
    assert_eq!(start_service().get_status()["user"], "A17");
}
