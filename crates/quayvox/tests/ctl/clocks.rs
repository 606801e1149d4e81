//! Wrong wall clocks on control nodes, through libfaketime.

use std::time::Duration;

use quayvox_api::jiff::Timestamp;
use quayvox_api::{Client, ClientConfig, Request};
use quayvox_routing::Role;

use crate::fixture::*;
use crate::rights::{PASSWORD, add_account, sign_in};

/// `offset` is in libfaketime's format, such as `+3h`.
fn set_clock(cluster: &DevCluster, node_name: &str, offset: &str) {
    let [staged, path] =
        ["staged", "clock"].map(|suffix| cluster.get_path(&format!("{node_name}.{suffix}")));
    std::fs::write(&staged, offset).unwrap();
    std::fs::rename(staged, path).unwrap();
}

fn start_with_clocks(offset: &str) -> DevCluster {
    let mut cluster = DevCluster::start(&["--relays-per-site=1"]);
    for name in cluster.list_node_names(Role::Control) {
        set_clock(&cluster, &name, offset);
        let clock_path = cluster.get_path(&format!("{name}.clock"));
        let prefix = [
            "env",
            "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_NO_CACHE=1",
            &format!("FAKETIME_TIMESTAMP_FILE={}", clock_path.display()),
        ];
        let node = cluster.file.nodes.iter_mut().find(|node| node.name == name).unwrap();
        node.command.splice(..0, prefix.map(String::from));
        cluster.kill_node(&name);
        cluster.restart_node(&name);
    }
    cluster
}

fn fetch_from_node(
    cluster: &DevCluster,
    node_name: &str,
    token: &str,
    request: Request,
) -> Result<Value, String> {
    let addresses = vec![cluster.get_node(node_name).api_address.unwrap()];
    let config =
        ClientConfig::new(addresses, cluster.file.ca_certificate.clone(), Some(token.into()));
    let client = Client::new(ClientConfig { timeout: TIMEOUT, ..config }).unwrap();
    block_on(client.fetch_json(request)).map_err(|error| error.to_string())
}

#[test]
fn api_returns_after_the_date_is_corrected() {
    let cluster = start_with_clocks("-10y");
    wait_until("the API's certificate has expired", || {
        String::from_utf8_lossy(&cluster.run_ctl(&["status"]).stderr).contains("expired")
    });
    cluster.list_node_names(Role::Control).iter().for_each(|name| set_clock(&cluster, name, "+0"));
    cluster.run_line("user add Anna");
}

#[test]
fn leaders_wrong_clock_changes_no_right_and_moves_no_schedule() {
    let cluster = start_with_clocks("+0");
    cluster.wait_until_healthy();
    let (ended, live) = (add_account(&cluster, "--role dispatcher"), sign_in(&cluster));
    cluster.run_lines(&[&format!("sign-out --token {ended}"), "user add Anna"]);
    cluster.write_batch("batch.json", json!([{"op": "mute", "user": "Anna"}]));
    let add_schedule = |delay_s| {
        let due_at = Timestamp::now() + Duration::from_secs(delay_s);
        let schedule = cluster.run_line(&format!("schedule add batch.json --at {due_at}"));
        format!("schedule show {}", get_text(&schedule["id"]))
    };
    let (leader, show_shift_change) = (cluster.get_leader_name(), add_schedule(3600));
    for offset in ["+3h", "+2y", "-3h"] {
        set_clock(&cluster, &leader, offset);
        let body = json!({"name": "Mette", "password": PASSWORD});
        let issued =
            fetch_from_node(&cluster, &leader, &live, Request::post_json("/v1/session", &body));
        let tokens = [&ended, &live, &get_text(&issued.unwrap()["token"])];
        for name in cluster.list_node_names(Role::Control) {
            let is_accepted = |token: &String| {
                fetch_from_node(&cluster, &name, token, Request::get("/v1/users")).is_ok()
            };
            assert_eq!(tokens.map(is_accepted), [false, true, true], "{name} at {offset}");
        }
        cluster.wait_for_result(&add_schedule(3), |schedule| schedule["state"] == "applied");
        assert_eq!(cluster.run_line(&show_shift_change)["state"], "pending");
    }
    cluster.wait_for_result("status", |status| {
        let mut problems = status["problems"].as_array().into_iter().flatten();
        problems.any(|problem| problem["kind"] == "clock_skew" && problem["subject"] == leader)
    });
}
