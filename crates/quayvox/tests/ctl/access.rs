//! Roles, site limits, tokens and sessions.

use quayvox_api::types::ChangeRequest;
use quayvox_api::{Client, ClientConfig, RequestError};
use quayvox_routing::Operation;

use crate::fixture::*;

#[test]
fn roles_and_sites_limit_changes() {
    let cluster = DevCluster::start(&["--sites", "2", "--relays-per-site", "1"]);
    cluster.run_lines(&["user add Anna --site site-0", "user add Bo --site site-1"]);
    cluster.run_lines(&["channel add North --site site-0", "channel add South --site site-1"]);
    let [viewer, dispatcher] = ["wall --role viewer", "north --role dispatcher --site site-0"]
        .map(|options| get_text(&cluster.run_line(&format!("token add {options}"))["token"]));

    cluster.run_line(&format!("user show Bo --token {viewer}"));
    cluster.expect_failure(&format!("mute Anna --token {viewer}"), 1, "needs the dispatcher role");
    cluster.run_line(&format!("join Anna North --token {dispatcher}"));
    for (line, expected_text) in [
        ("mute Anna Bo", "outside the sites"),
        ("move Anna --from North --to South", "outside the sites"),
        ("user update Bo --site site-0", "outside the sites"),
        ("user enrol Bo", "outside the sites"),
        ("user credentials Bo --output bo.json", "outside the sites"),
        ("token add mine --role admin", "needs the admin role"),
        ("backup --output backup", "needs the admin role"),
    ] {
        cluster.expect_failure(&format!("{line} --token {dispatcher}"), 1, expected_text);
    }
    assert_eq!(cluster.run_line("user show Anna")["muted"], false);

    let unlimited = get_text(&cluster.run_line("token add all --role dispatcher")["token"]);
    cluster.run_line(&format!("mute Bo --token {unlimited}"));
    cluster.write_batch("site.json", json!([{"op": "add_site", "name": "East"}]));
    for line in ["node drain relay-0-0", "schedule add site.json --at 2099-01-01T00:00Z"] {
        cluster.expect_failure(&format!("{line} --token {unlimited}"), 1, "needs the admin role");
    }

    cluster.run_line("token revoke wall");
    cluster.expect_failure(&format!("user show Bo --token {viewer}"), 1, "revoked");
    cluster.expect_failure("token revoke admin", 1, "must remain");
}

#[test]
fn sessions_follow_the_account_and_start_without_a_majority() {
    let cluster = DevCluster::start(&[]);
    let set_password =
        |password| cluster.run_with_input("account set Mette --role dispatcher", password);
    let sign_in = |password| cluster.run_with_input("sign-in mette", password);
    assert_failure(set_password("short"), 1, "password must have");
    assert_failure(set_password("P@ssw0rd"), 1, "too easy to guess");
    expect_success(set_password("first password"));
    let weak_update = cluster.run_with_input("account update Mette --new-password", "Mette2027");
    assert_failure(weak_update, 1, "too easy to guess");
    let session = expect_success(sign_in("first password")).trim().to_owned();
    cluster.run_line(&format!("user add Anna --token {session}"));
    assert_eq!(cluster.run_line("audit")["records"][0]["actor"], "Mette");
    let extended_session = session.replacen(".1", ".9", 1);
    cluster.expect_failure(&format!("user list --token {extended_session}"), 1, "sign in");

    cluster.run_line("account set Mette --role viewer --keep-password");
    cluster.run_line(&format!("user list --token {session}"));
    for _ in 0..2 {
        let line = "account set Mette --role dispatcher --key repeated";
        expect_success(cluster.run_with_input(line, "second password"));
    }
    cluster.expect_failure(&format!("user list --token {session}"), 1, "sign in");

    cluster.kill_majority();
    let session = expect_success(sign_in("second password"));
    cluster.run_line(&format!("status --token {}", session.trim()));
}

#[test]
fn sign_out_and_revocation_end_one_session_each() {
    let cluster = DevCluster::start(&[]);
    expect_success(cluster.run_with_input("account set Mette --role viewer", "a long password"));
    let [signed_out, revoked, remaining] = [(); 3].map(|()| {
        expect_success(cluster.run_with_input("sign-in Mette", "a long password")).trim().to_owned()
    });
    cluster.run_line("backup --output backup");
    cluster.run_line(&format!("sign-out --token {signed_out}"));
    let ids = collect_field(&cluster.run_line("session list"), "id");
    let sessions = cluster.run_line(&format!("session revoke {}", get_text(&ids[0])));
    assert_eq!(collect_field(&sessions, "id"), [ids[1].clone()]);

    cluster.run_line("restore backup --confirm");
    for token in [signed_out, revoked] {
        cluster.expect_failure(&format!("user list --token {token}"), 1, "sign in");
    }
    cluster.run_line(&format!("user list --token {remaining}"));
}

#[test]
fn repeated_wrong_passwords_are_rate_limited() {
    let cluster = DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"]);
    for _ in 0..10 {
        assert_failure(cluster.run_with_input("sign-in mette", "wrong"), 1, "name or password");
    }
    assert_failure(cluster.run_with_input("sign-in mette", "wrong"), 1, "wait a minute");
}

#[test]
fn revoked_token_cannot_write_through_a_node_that_missed_the_revocation() {
    let cluster = DevCluster::start(&[]);
    let token = get_text(&cluster.run_line("token add rostering --role dispatcher")["token"]);
    let leader = cluster.get_leader_name();
    let follower = cluster.file.nodes.iter().find(|node| node.name != leader).unwrap();
    let config = ClientConfig::new(
        vec![follower.api_address.unwrap()],
        cluster.file.ca_certificate.clone(),
        Some(token),
    );
    let client = Client::new(ClientConfig { timeout: TIMEOUT, ..config }).unwrap();
    let result = block_on(async {
        client.get_snapshot().await.unwrap();
        cluster.signal_node(&follower.name, libc::SIGSTOP);
        cluster.run_line("token revoke rostering");
        let request = ChangeRequest::new(Operation::add_user("Anna"));
        let resume_follower = async {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            cluster.signal_node(&follower.name, libc::SIGCONT);
        };
        tokio::join!(client.submit_change(&request), resume_follower).0
    });
    assert!(matches!(result, Err(RequestError::Invalid(_))), "{result:?}");
    assert_eq!(cluster.run_line("user list"), json!([]));
}
