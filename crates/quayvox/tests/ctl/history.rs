//! What the audit log, explanations, devices and quality say about the past.

use crate::fixture::*;

#[test]
fn an_explanation_keeps_its_cause_and_the_audit_names_schedules() {
    let cluster = DevCluster::start(&[]);
    cluster.run_lines(&["channel add Crane", "channel add Yard", "user add Anna", "user add Bo"]);
    cluster.run_lines(&["join Anna Crane", "join Bo Crane"]);
    assert_eq!(cluster.run_line("explain Anna Bo")["has_omitted_changes"], false);
    let schedule_move = |delay_s, description: &str| {
        let at = quayvox_api::jiff::Timestamp::now() + std::time::Duration::from_secs(delay_s);
        let operations = json!([{"op": "move", "user": "Anna", "from": "Crane", "to": "Yard"}]);
        let body = json!({"at": at, "description": description, "operations": operations});
        get_text(&cluster.post_json("/v1/schedules", body).unwrap()["id"])
    };
    cluster.run_line(&format!("schedule cancel {}", schedule_move(3600, "Night shift")));
    let id = schedule_move(3, "Day shift");
    cluster.wait_for_result("explain Anna Bo", |explanation| explanation["routed"] == false);
    cluster.run_lines(&["mute Bo", "unmute Bo"].repeat(3));

    let explanation = cluster.run_line("explain Anna Bo");
    let cause = format!("move Anna from Crane to Yard (scheduled change {id})");
    assert_eq!(explanation["changes"][5]["summary"], cause, "{explanation}");
    assert_eq!(explanation["changes"][5]["schedule"], id);
    assert_eq!(explanation["has_omitted_changes"], true);

    let fetch_csv = |path: &str| {
        let request = quayvox_api::Request::get(path);
        String::from_utf8(block_on(cluster.create_client().send_request(request)).unwrap().into())
            .unwrap()
    };
    assert!(fetch_csv("/v1/audit.csv").contains(&cause));
    for path in ["/v1/audit.csv", "/v1/audit.csv?search=admin"] {
        assert!(fetch_csv(path).contains(r#"cancel scheduled change ""Night shift"""#), "{path}");
    }
    cluster.expect_failure(&format!("mute Bo --key scheduled-run/{id}/1"), 1, "key must not start");
}

#[test]
fn a_recording_right_is_granted_only_to_what_was_read() {
    let cluster = DevCluster::start(&[]);
    let put_account = |role: &str, sites: &[&str]| {
        let body =
            json!({"name": "mette", "role": role, "sites": sites, "password": "a long password"});
        let accounts = cluster.post_json("/v1/accounts", body).unwrap();
        let mut accounts = accounts.as_array().unwrap().iter();
        accounts.find(|account| account["name"] == "mette").unwrap()["version"].clone()
    };
    let add_token = || cluster.run_line("token add desk --role viewer")["version"].clone();
    let old_versions = [put_account("dispatcher", &["site-0"]), add_token()];
    cluster.run_line("token revoke desk");
    let versions = [put_account("viewer", &[]), add_token()];
    for (index, name) in ["mette", "token:desk"].into_iter().enumerate() {
        let grant_right = |key: &str, version: &Value| {
            let body = json!({"key": format!("{key} {name}"), "name": name, "granted": true, "base_version": version});
            cluster.post_json("/v1/recording-rights", body).err()
        };
        assert_eq!(
            grant_right("old", &old_versions[index]),
            Some(quayvox_api::types::ErrorCode::Conflict)
        );
        assert_eq!(grant_right("new", &versions[index]), None);
        assert_eq!(grant_right("new", &versions[index]), None, "a retry has the first result");
    }
}

#[cfg(feature = "sound")]
#[test]
fn a_control_node_that_was_down_learns_when_a_device_was_last_seen() {
    let mut cluster = DevCluster::start(&[]);
    cluster.run_line("device add A17 --site site-0");
    let name = cluster.list_node_names(quayvox_routing::Role::Control).remove(0);
    cluster.kill_node(&name);
    let mut device = cluster.start_headset("A17");
    device.stop_with_signal(libc::SIGTERM);
    cluster.wait_for_result("device list", |list| list[0]["online"] == false);
    cluster.restart_node(&name);

    let addresses = vec![cluster.get_node(&name).api_address.unwrap()];
    let config = quayvox_api::ClientConfig { addresses, ..cluster.file.to_client_config() };
    wait_until("the restarted node has the last contact", || {
        let client = quayvox_api::Client::new(config.clone()).unwrap();
        let request = quayvox_api::Request::get("/v1/devices?search=site-0");
        block_on(client.fetch_json::<Value>(request))
            .is_ok_and(|list| list[0]["last_seen"].is_string())
    });
    let request = quayvox_api::Request::get("/v1/sightings");
    assert!(block_on(cluster.create_client().send_request(request)).is_err(), "a token is refused");
}

#[test]
fn quality_lists_the_time_in_which_a_site_had_no_relay() {
    let cluster = DevCluster::start(&["--sites", "2"]);
    let nodes = cluster.run_line("status")["nodes"].clone();
    for node in nodes.as_array().unwrap() {
        if node["role"] == "relay" && node["site"] == "site-1" {
            cluster.kill_node(&get_text(&node["name"]));
        }
    }
    let killed_at = quayvox_api::jiff::Timestamp::now();
    let has_outage = |site: &Value| {
        let ends = collect_field(&site["outages"], "until");
        ends.iter()
            .any(|end| get_text(end).parse::<quayvox_api::jiff::Timestamp>().unwrap() > killed_at)
    };
    let quality = cluster.wait_for_result("quality", |quality| has_outage(&quality["sites"][1]));
    assert!(!has_outage(&quality["sites"][0]));
    // Another control node may answer, which has its own record.
    wait_until("the table lists the outage", || {
        expect_success(cluster.run_with_input("quality", "")).contains("NO RELAY FROM")
    });
}

#[test]
fn a_recording_right_conflicts_with_a_concurrent_edit_of_its_account() {
    let cluster = DevCluster::start(&[]);
    for name in (0..20).map(|index| format!("account-{index}")) {
        let body = json!({"name": name, "role": "viewer", "password": "a long password"});
        let accounts = cluster.post_json("/v1/accounts", body).unwrap();
        let mut accounts = accounts.as_array().unwrap().iter();
        let version = &accounts.find(|account| account["name"] == name).unwrap()["version"];
        let edit = json!({"key": format!("edit {name}"), "name": name, "role": "dispatcher", "sites": [], "base_version": version});
        let grant = json!({"key": format!("grant {name}"), "name": name, "granted": true, "base_version": version});
        let results = std::thread::scope(|scope| {
            let edit = scope.spawn(|| cluster.post_json("/v1/accounts/update", edit));
            [cluster.post_json("/v1/recording-rights", grant), edit.join().unwrap()]
        });
        let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        assert!(!errors.is_empty(), "both edits of version {version} applied");
        assert_eq!(errors, [quayvox_api::types::ErrorCode::Conflict]);
    }
}
