//! The enrolment of workers' pages and guests, and what their credentials are worth.

use std::time::Duration;

use quayvox_api::types::{ErrorCode, PageGrant};
use quayvox_api::{Client, ClientConfig, Request, RequestError};
use quayvox_node::Credentials;
use quayvox_node::pki::SigningRequest;
use quayvox_routing::{Profile, Role};

use crate::fixture::*;
use crate::rights::add_account;

/// Gate and the safety-critical Lift are at site-0.
fn start_port() -> DevCluster {
    let cluster = DevCluster::start(&["--sites=2", "--control-nodes=1", "--relays-per-site=1"]);
    cluster.run_lines(&[
        "channel add Gate --site site-0",
        "channel add Lift --site site-0 --safety-critical",
        "user add Anna --site site-1",
    ]);
    cluster
}

fn create_client(cluster: &DevCluster, identity: [&str; 2], token: Option<String>) -> Client {
    let identity = Some(identity.map(String::from).into());
    let config = cluster.file.to_client_config();
    Client::new(ClientConfig { identity, token, timeout: TIMEOUT, ..config }).unwrap()
}

fn get_token(link: &Value) -> String {
    get_text(&link["url"]).split_once("/#enrol=").unwrap().1.into()
}

fn get_error_code(error: RequestError) -> ErrorCode {
    match error {
        RequestError::Invalid(error) => error.code,
        error => panic!("{error}"),
    }
}

/// Sends what a relay's gateway passes on.
fn redeem_link(cluster: &DevCluster, token: &str, request: &str) -> Result<PageGrant, ErrorCode> {
    let relay = &cluster.list_node_names(Role::Relay)[0];
    let path = cluster.get_path(&format!("nodes/{relay}/credentials.json"));
    let tls = Credentials::load(&path).unwrap().tls;
    let client = create_client(cluster, [&tls.certificate, &tls.private_key], None);
    let body = json!({"token": token, "certificate_request": request});
    block_on(client.fetch_json(Request::post_json("/v1/enrol/page", &body))).map_err(get_error_code)
}

fn redeem_with_new_key(cluster: &DevCluster, link: &Value) -> Result<PageGrant, ErrorCode> {
    redeem_link(cluster, &get_token(link), &SigningRequest::generate().unwrap().request)
}

/// Reads the half blocks of a terminal, which draw the light modules.
fn scan_qr_code(output: &str) -> String {
    const SCALE: usize = 4;
    let lines = output.lines().filter(|line| line.starts_with('█'));
    let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.chars())));
    let get_luminance = |x: usize, y: usize| {
        let (block, is_upper) = (lines[y / SCALE / 2][x / SCALE], (y / SCALE).is_multiple_of(2));
        255 * u8::from(block == '█' || block == if is_upper { '▀' } else { '▄' })
    };
    let (width, height) = (lines[0].len() * SCALE, lines.len() * 2 * SCALE);
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, height, get_luminance);
    image.detect_grids()[0].decode().unwrap().1
}

#[test]
fn a_link_names_a_relay_and_enrols_one_page_which_is_listed_and_revoked() {
    let cluster = start_port();
    let output = expect_success(cluster.run_with_input("user enrol Anna --browser --key 1", ""));
    let link = cluster.run_line("user enrol Anna --browser --key 1");
    assert_eq!(scan_qr_code(&output), link["url"]);
    let relay = cluster.get_node(&cluster.list_node_names(Role::Relay)[1]);
    assert_eq!(link["url"], format!("https://{}/#enrol={}", relay.address, get_token(&link)));

    let (token, request) = (get_token(&link), SigningRequest::generate().unwrap().request);
    assert_eq!(redeem_link(&cluster, &token, "no request").err(), Some(ErrorCode::Invalid));
    let body = json!({"token": token, "certificate_request": request});
    assert_eq!(cluster.post_json("/v1/enrol/page", body), Err(ErrorCode::Forbidden));
    let grant = redeem_link(&cluster, &token, &request).unwrap();
    assert_eq!((grant.profile, grant.is_pooled, grant.expires_at), (Profile::Page, false, None));
    assert!(grant.credentials.topology.nodes.values().all(|node| node.role == Role::Relay));
    let repeated = redeem_link(&cluster, &token.to_lowercase(), &format!("{request}\n"));
    assert_eq!(repeated.unwrap().credentials.headset, grant.credentials.headset);
    assert_eq!(redeem_with_new_key(&cluster, &link).err(), Some(ErrorCode::Forbidden));

    cluster.run_line("user credentials Anna --output anna.json");
    let profiles = collect_field(&cluster.run_line("enrolment headsets"), "profile");
    assert_eq!(profiles, ["page", "standard"]);
    cluster.run_line(&format!("user revoke Anna --headset {}", grant.credentials.headset));
    assert_eq!(redeem_link(&cluster, &token, &request).err(), Some(ErrorCode::Forbidden));

    // A headset's token would give a browser a headset's capabilities.
    let headset_token = get_text(&cluster.run_line("user enrol Anna")["token"]);
    let secret = headset_token.split('-').nth(1).unwrap();
    assert_eq!(redeem_link(&cluster, secret, &request).err(), Some(ErrorCode::Forbidden));

    let unused_token = get_token(&cluster.run_line("user enrol Anna --browser"));
    let body = json!({"token": headset_token.replace(secret, &unused_token), "certificate_request": request});
    assert_eq!(cluster.post_json("/v1/enrol/headset", body), Err(ErrorCode::Forbidden));

    cluster.run_line("device add Cab7");
    let grant = redeem_with_new_key(&cluster, &cluster.run_line("device enrol Cab7 --browser"));
    assert_eq!(grant.map(|grant| (grant.profile, grant.is_pooled)), Ok((Profile::Page, true)));
}

#[test]
fn only_an_admin_allows_pages_on_a_safety_critical_channel() {
    let cluster = start_port();
    let token = add_account(&cluster, "--role dispatcher");
    cluster.run_lines(&["user add Bo", "join Anna Lift", "join Bo Lift"]);
    redeem_with_new_key(&cluster, &cluster.run_line("user enrol Anna --browser")).unwrap();
    let explanation = cluster.run_line("explain Anna Bo");
    assert!(explanation["routed"] == false && explanation.to_string().contains("phone may not"));
    let line = "channel update Lift --allow-pages true";
    cluster.expect_failure(&format!("{line} --token {token}"), 1, "admin");
    let version = cluster.run_line(line)["version"].take();
    cluster.expect_failure(&format!("undo {version} --token {token}"), 1, "admin");
    assert_eq!(cluster.run_line("channel show Lift")["allows_pages"], true);
    assert_eq!(cluster.run_line("explain Anna Bo")["routed"], true);
    cluster.run_line(&format!("undo {version}"));
    assert_eq!(cluster.run_line("channel show Lift")["allows_pages"], false);

    // Neither an undo nor a stale edit overrides another admin's later decision.
    cluster.run_line(line);
    let forbid = "channel update Lift --allow-pages false";
    let version = cluster.run_line(forbid)["version"].take();
    cluster.run_line(forbid);
    cluster.expect_failure(&format!("undo {version}"), 1, "was changed");
    cluster.expect_failure(&format!("{line} --base-version {version}"), 1, "was changed");
}

#[test]
fn only_a_guest_gets_a_name_with_the_guests_suffix() {
    let output = start_port().run_ctl(&["user", "add", "Ben (guest)"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("marks a guest"), "{output:?}");
}

#[test]
fn a_guest_has_one_device_and_ends_by_removal_or_expiry_even_across_a_restore() {
    let cluster = start_port();
    let token = add_account(&cluster, "--role dispatcher --site site-0");
    let line = format!("guest add Bob --channel gate --expires 2h --key 1 --token {token}");
    let link = cluster.run_line(&line);
    assert_eq!((&link["name"], &link), (&json!("Bob (guest)"), &cluster.run_line(&line)));
    cluster.expect_failure("guest add BOB --channel Gate", 1, "already exists");
    let record = cluster.run_line("audit")["records"][0].take();
    assert!(record["actor"] == "Mette" && record.to_string().contains("add guest Bob (guest)"));
    assert_eq!(redeem_with_new_key(&cluster, &link).unwrap().profile, Profile::Guest);
    assert_eq!(redeem_with_new_key(&cluster, &link).err(), Some(ErrorCode::Forbidden));
    let credentials = cluster.post_json("/v1/credentials", json!({"users": ["Bob (guest)"]}));
    assert_eq!(credentials, Err(ErrorCode::Invalid));
    let second_link =
        cluster.post_json("/v1/enrolment-tokens/page", json!({"user": "Bob (guest)"}));
    assert_eq!(second_link, Err(ErrorCode::Invalid));

    cluster.run_line("channel add Quay --site site-1");
    cluster.expect_failure(&format!("guest add Cy --channel Quay --token {token}"), 1, "outside");
    let links = ["Di --expires 1h", "Ed --expires 4s"]
        .map(|text| cluster.run_line(&format!("guest add {text} --channel Quay")));
    cluster.expect_failure(&format!("guest remove Di --token {token}"), 1, "outside");
    cluster.run_line("backup --output port.backup");
    let removal = format!("guest remove bob --key 2 --token {token}");
    let version = cluster.run_line(&removal)["version"].take();
    assert_eq!(cluster.run_line(&removal)["version"], version);
    cluster.expect_failure(&format!("undo {version}"), 1, "permanent");
    cluster.expect_failure("guest remove Anna", 1, "guest \"Anna\"");

    let has_only_di = |users: &Value| collect_field(users, "name") == ["Di (guest)"];
    cluster.wait_for_result("user list --search guest", has_only_di);
    cluster.run_line("restore port.backup --confirm --revive-removed-users");
    assert!(has_only_di(&cluster.run_line("guest list")));
    let results = links.map(|link| redeem_with_new_key(&cluster, &link).err());
    assert_eq!(results, [None, Some(ErrorCode::Forbidden)]);
    cluster.wait_for_result("user list --search guest", has_only_di);
}

#[test]
fn no_roster_undo_or_schedule_moves_a_guest_or_makes_its_channel_safety_critical() {
    let cluster = start_port();
    cluster.expect_failure("guest add Bob --channel Lift", 1, "safety-critical");
    cluster.run_line("channel add All --evacuation");
    cluster.expect_failure("guest add Bob --channel All", 1, "only listen");
    cluster.run_lines(&["guest add Cy --channel All --listen-only", "guest remove Cy"]);
    cluster.run_line("patch add Gate Lift");
    cluster.expect_failure("guest add Bob --channel Gate", 1, "patched");
    let version = cluster.run_line("patch remove Gate")["version"].take();
    let due_at = quayvox_api::jiff::Timestamp::now() + Duration::from_secs(8);
    cluster.write_batch("patch.json", json!([{"op": "add_patch", "channels": ["Gate", "Lift"]}]));
    cluster.run_line(&format!("schedule add patch.json --at {due_at}"));
    cluster.run_line("guest add Bob --channel Gate");
    cluster.expect_failure(&format!("undo {version}"), 1, "Bob (guest)");
    cluster.expect_failure("channel update Gate --safety-critical true", 1, "Bob (guest)");
    cluster.expect_failure("channel update Gate --priority true", 1, "Bob (guest)");

    let write_file = |name, text| std::fs::write(cluster.get_path(name), text).unwrap();
    write_file("lift.csv", "Name,Channel\nBob (guest),Lift");
    cluster.expect_failure("roster apply lift.csv", 1, "guest");
    write_file("gate.csv", "Name,Channel\nAnna,Gate");
    write_file("staff.csv", "Employee ID,Name\n1,Anna\n2,Bob");
    cluster.run_lines(&["roster apply gate.csv --replace", "user sync staff.csv --confirm"]);
    cluster.wait_for_result("schedule list", |list| list[0]["state"] == "failed");
    assert_eq!(collect_field(&cluster.run_line("guest list"), "channel"), ["Gate"]);
    assert_eq!(cluster.run_line("patch list"), json!([]));
}

/// The document is generated from the router's own routes. SCIM is the only router outside it.
#[test]
fn each_endpoint_refuses_the_credentials_of_a_worker_and_of_a_guest() {
    /// What a headset may read or renew about itself, and the public endpoints.
    const OPEN_PATHS: &str = "/ca.pem /healthz /readyz /v1/certificates/check /v1/certificates/renew \
        /v1/enrol/headset /v1/enrol/node /v1/openid /v1/openid/authorization /v1/openid/session \
        /v1/session /v1/topology";
    let cluster = start_port();
    let document: Value =
        block_on(cluster.create_client().fetch_json(Request::get("/openapi.json"))).unwrap();
    let mut endpoints = Vec::new();
    for (path, item) in document["paths"].as_object().unwrap() {
        let segments = path.split('/').map(|part| if part.starts_with('{') { "1" } else { part });
        let path = Vec::from_iter(segments).join("/");
        for (method, operation) in item.as_object().unwrap() {
            assert!(method == "get" || method == "post", "{method} {path} is not tested");
            if operation.get("security").is_none()
                || !OPEN_PATHS.split(' ').any(|open| open == path)
            {
                endpoints.push((method == "get", path.clone()));
            }
        }
    }
    assert!(endpoints.len() > 80, "{endpoints:?}");
    for line in ["user enrol Anna --browser", "guest add Bob --channel Gate"] {
        let (token, key) =
            (get_token(&cluster.run_line(line)), SigningRequest::generate().unwrap());
        let grant = redeem_link(&cluster, &token, &key.request).unwrap();
        let body = json!({"token": token, "certificate_request": key.request});
        let build_request = |is_read, path: &str| match is_read {
            true => Request::get(path),
            false => Request::post_json(path, &body),
        };
        for bearer_token in [None, Some(token.clone())] {
            let client = create_client(
                &cluster,
                [&grant.credentials.certificate, &key.private_key],
                bearer_token,
            );
            block_on(async {
                // The certificate itself is accepted.
                client.send_request(Request::get("/v1/topology")).await.unwrap();
                for (is_read, path) in &endpoints {
                    let error = client.send_request(build_request(*is_read, path)).await.err();
                    let error = error.unwrap_or_else(|| panic!("{path} answered `{line}`"));
                    let is_refused = match error {
                        RequestError::Invalid(ref error) => {
                            matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::Forbidden)
                        }
                        _ => false,
                    };
                    assert!(is_refused, "{path}: {error:?}");
                }
            });
            // The client retries until its timeout after an error in SCIM's format.
            let client = client.with_timeout(Duration::from_millis(200));
            for is_read in [true, false] {
                wait_until("SCIM answers 401", || {
                    let error =
                        block_on(client.send_request(build_request(is_read, "/scim/v2/Users")))
                            .unwrap_err();
                    error.to_string().contains("401")
                });
            }
        }
    }
}
