//! A right that was taken away stays away, and what was issued under it ends with it.

use std::time::Duration;

use quayvox_api::jiff::Timestamp;
use quayvox_api::types::ErrorCode;
use quayvox_node::pki::SigningRequest;

use crate::fixture::*;

pub const PASSWORD: &str = "a long password";

fn start_two_sites() -> DevCluster {
    let cluster = DevCluster::start(&["--sites=2", "--control-nodes=1", "--relays-per-site=1"]);
    cluster.run_lines(&["user add Anna --site site-0", "user add Bo --site site-1"]);
    cluster
}

pub fn sign_in(cluster: &DevCluster) -> String {
    expect_success(cluster.run_with_input("sign-in Mette", PASSWORD)).trim().into()
}

/// Creates the account Mette, and returns a session token.
pub fn add_account(cluster: &DevCluster, options: &str) -> String {
    expect_success(cluster.run_with_input(&format!("account add Mette {options}"), PASSWORD));
    sign_in(cluster)
}

fn redeem_token(cluster: &DevCluster, issued: &Value) -> Result<(), ErrorCode> {
    let request = SigningRequest::generate().unwrap().request;
    let body = json!({"token": issued["token"], "certificate_request": request});
    cluster.post_json("/v1/enrol/headset", body).map(drop)
}

#[test]
fn retry_is_authorized_against_current_rights() {
    let cluster = start_two_sites();
    let token = add_account(&cluster, "--role dispatcher --site site-0");
    std::fs::write(cluster.get_path("roster.csv"), "Navn;Kanal\nAnna;Kaj").unwrap();
    let lines = [
        "user credentials Anna --output anna.json --key 1",
        "user enrol Anna --key 2",
        "mute Anna --key 3",
        "roster apply roster.csv --create-channels --key 4",
    ]
    .map(|line| format!("{line} --token {token}"));
    lines.iter().for_each(|line| cluster.run_lines(&[line, line]));
    let records = cluster.run_line("audit --administration --search credentials");
    assert_eq!(collect_field(&records, "actor"), ["Mette"]);

    cluster.run_line("account update Mette --site site-1");
    lines.iter().for_each(|line| cluster.expect_failure(line, 1, "outside the sites"));
}

#[test]
fn revoked_headset_cannot_be_added_or_restored_by_an_undo() {
    let cluster = start_two_sites();
    cluster.run_lines(&["user credentials Anna --output a", "user credentials Bo --output b"]);
    let headset = cluster.run_line("user show Anna")["headsets"][0].take();
    for line in ["user revoke Anna", "user remove Bo"] {
        let acknowledgement = cluster.run_line(line);
        assert_eq!(cluster.run_line("audit")["records"][0]["undoable"], false);
        cluster.expect_failure(&format!("undo {}", acknowledgement["version"]), 1, "permanent");
    }
    let operations = json!([{"op": "add_headset", "user": "Anna", "headset": headset}]);
    for (path, body) in [
        ("/v1/changes", json!({"operations": operations})),
        ("/v1/schedules", json!({"operations": operations, "at": "2099-01-01T00:00Z"})),
    ] {
        assert_eq!(cluster.post_json(path, body), Err(ErrorCode::Invalid));
    }
}

#[test]
fn enrolment_token_is_listed_and_ends_with_its_right() {
    let cluster = start_two_sites();
    let token = add_account(&cluster, "--role dispatcher --site site-0");
    let issue_token = || cluster.run_line(&format!("user enrol Anna --token {token}"));
    assert_eq!(redeem_token(&cluster, &issue_token()), Ok(()));
    assert_eq!(collect_field(&cluster.run_line("enrolment headsets"), "creator"), ["Mette"]);
    for lines in [
        &["user revoke Anna"][..],
        &["user revoke Anna"],
        &["enrolment revoke ID"],
        &["user update Anna --site site-1", "user update Anna --site site-0"],
        &["account update Mette --site site-1", "account update Mette --all-sites"],
        &["account remove Mette"],
    ] {
        let issued = issue_token();
        let tokens = cluster.run_line("enrolment list");
        assert_eq!(collect_field(&tokens, "creator"), ["Mette"]);
        for line in lines {
            cluster.run_line(&line.replace("ID", &get_text(&tokens[0]["id"])));
        }
        assert_eq!(redeem_token(&cluster, &issued), Err(ErrorCode::Forbidden), "{lines:?}");
    }
}

#[test]
fn removed_accounts_schedules_and_tokens_are_listed_to_keep_or_end() {
    let cluster = start_two_sites();
    let token = add_account(&cluster, "--role admin");
    cluster.run_line(&format!("token add wall --role viewer --token {token}"));
    let due_at = Timestamp::now() + Duration::from_secs(5);
    cluster.write_batch("first.json", json!([{"op": "mute", "user": "Anna"}]));
    cluster.write_batch("second.json", json!([{"op": "mute", "user": "Bo"}]));
    let schedule =
        cluster.run_line(&format!("schedule add first.json --at {due_at} --token {token}"));
    cluster.run_line("account remove Mette");
    cluster.run_line(&format!("schedule add second.json --at {}", due_at + Duration::from_secs(1)));
    let wall = &cluster.run_line("token list")[1];
    assert_eq!((&wall["creator"], &wall["creator_removed"]), (&json!("Mette"), &json!(true)));

    add_account(&cluster, "--role admin");
    let schedules = cluster.wait_for_result("schedule list", |list| list[1]["state"] == "applied");
    assert_eq!(schedules[0]["state"], "suspended");
    assert!(
        collect_field(&cluster.run_line("status")["problems"], "kind")
            .contains(&json!("schedule_suspended"))
    );
    cluster.run_line(&format!("schedule keep {}", get_text(&schedule["id"])));
    cluster.wait_for_result("user show Anna", |user| user["muted"] == true);
    assert_eq!(cluster.run_line("audit")["records"][0]["actor"], "token:admin");
}

#[test]
fn account_edits_change_only_what_they_name() {
    let cluster = start_two_sites();
    cluster.run_line("site add East");
    add_account(&cluster, "--role admin");
    let output = cluster.run_with_input("account add METTE --role viewer", "another password");
    assert_failure(output, 1, "already exists");
    sign_in(&cluster);

    let stale_version = cluster.run_line("account list")[0]["version"].take();
    cluster.run_lines(&["account update Mette --role dispatcher --site East", "site remove East"]);
    for line in ["account update Mette --role admin", "account remove Mette"] {
        cluster.expect_failure(&format!("{line} --base-version {stale_version}"), 1, "was changed");
    }
    let old_token = sign_in(&cluster);
    expect_success(cluster.run_with_input("account update Mette --new-password", PASSWORD));
    cluster.expect_failure(&format!("user list --token {old_token}"), 1, "has a new password");
    cluster.expect_failure(&format!("mute Anna --token {}", sign_in(&cluster)), 1, "outside");

    cluster.run_line("account update Mette --role viewer");
    cluster.expect_failure("account update Mette --role dispatcher", 1, "sites must be set");
    cluster.run_line("account update Mette --role dispatcher --all-sites");
}

#[test]
fn session_that_started_without_a_majority_is_listed_and_revoked() {
    let mut cluster = DevCluster::start(&["--relays-per-site=1"]);
    let first = add_account(&cluster, "--role viewer");
    let names = cluster.kill_majority();
    let forgotten = sign_in(&cluster);
    cluster.kill_node(&names[0]);
    cluster.restart_node(&names[0]);
    cluster.wait_for_result("status", |_| true);
    let remembered = sign_in(&cluster);
    names[1..].iter().for_each(|name| cluster.restart_node(name));
    let sessions = cluster.wait_for_result("session list", |sessions| sessions[1].is_object());
    for id in collect_field(&sessions, "id") {
        cluster.run_line(&format!("session revoke {}", get_text(&id)));
    }
    for token in [first, forgotten, remembered] {
        cluster.expect_failure(&format!("user list --token {token}"), 1, "revoked by an admin");
    }
}

#[test]
fn site_limit_applies_to_previews_and_schedules() {
    let cluster = start_two_sites();
    let token = add_account(&cluster, "--role dispatcher --site site-0");
    cluster.run_line("channel add Kaj");
    std::fs::write(cluster.get_path("roster.csv"), "Navn;Kanal\nAnna;Kaj\nBo;Kaj").unwrap();
    cluster.write_batch("batch.json", json!([{"op": "mute", "user": "Bo"}]));
    for (line, prefix) in [
        ("roster preview roster.csv", "row 3: "),
        ("roster apply roster.csv --at 2099-01-01T00:00Z", "row 3: "),
        ("schedule add batch.json --at 2099-01-01T00:00Z", ""),
    ] {
        let expected_text = format!("{prefix}user \"Bo\" is outside the sites");
        cluster.expect_failure(&format!("{line} --token {token}"), 1, &expected_text);
    }
}

#[test]
fn a_dispatcher_assigns_and_enrols_only_the_devices_of_their_sites() {
    let cluster = start_two_sites();
    let token = add_account(&cluster, "--role dispatcher --site site-0");
    cluster.run_lines(&["device add A1 --site site-0", "device add B1 --site site-1"]);
    let seen = cluster.run_line("user add Cy --site site-0 --number 7")["version"].clone();
    for line in [
        "assign B1 Anna",
        "assign A1 Bo",
        "enrol-rack --count 5 --site site-1",
        "enrol-rack --count 5",
    ] {
        cluster.expect_failure(&format!("device {line} --token {token}"), 1, "outside");
    }
    cluster.expect_failure("device assign Anna Cy", 1, "is a person");
    cluster.expect_failure("device enrol-rack --count 0", 1, "count must be in");
    cluster.run_line(&format!("device assign A1 007 --token {token}"));
    cluster.expect_failure(&format!("device assign A1 Anna --base-version {seen}"), 1, "A1");
    cluster.expect_failure(&format!("device assign B1 Cy --base-version {seen}"), 1, "Cy");
    assert_eq!(cluster.run_line("device list --search A1")[0]["holder"], "Cy");

    cluster.run_line(&format!("device enrol-rack --count 5 --site site-0 --token {token}"));
    assert_eq!(cluster.run_line("enrolment list")[0]["rack"]["remaining_count"], 5);
    cluster.run_line("account update Mette --site site-1");
    assert_eq!(cluster.run_line("enrolment list"), json!([]));
}
