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
