//! The HTTPS API itself: its document, and its answers to bad input.

use quayvox_api::types::ErrorCode;
use quayvox_api::{Client, ClientConfig, Request, RequestError};

use crate::fixture::*;

fn build_post(path: &str, body: impl Into<Vec<u8>>) -> Request {
    Request::post_bytes(path, "application/json", body.into().into())
}

#[test]
fn each_endpoint_needs_a_token_unless_documented_as_public() {
    let cluster = DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"]);
    let config = ClientConfig { token: None, timeout: TIMEOUT, ..cluster.file.to_client_config() };
    let client = Client::new(config).unwrap();
    let mut public_paths = Vec::new();
    block_on(async {
        let document: Value = client.fetch_json(Request::get("/openapi.json")).await.unwrap();
        for reference in document.to_string().split(r##""$ref":"#"##).skip(1) {
            let pointer = reference.split('"').next().unwrap();
            assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
        }
        for (path, item) in document["paths"].as_object().unwrap() {
            let path = path.replace("{version}", "1");
            for (method, operation) in item.as_object().unwrap() {
                if operation.get("security").is_some() {
                    public_paths.push(path.clone());
                    continue;
                }
                let request =
                    if method == "get" { Request::get(&path) } else { build_post(&path, "{}") };
                let result = client.send_request(request).await;
                let Err(RequestError::Invalid(error)) = result else {
                    panic!("{path}: {result:?}")
                };
                assert!(
                    matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::Forbidden),
                    "{path}"
                );
            }
        }
    });
    public_paths.sort();
    let expected = "/ca.pem /healthz /readyz /v1/bridge/certificates /v1/bridge/report \
                    /v1/certificates/check /v1/certificates/page /v1/certificates/renew \
                    /v1/enrol/headset /v1/enrol/node /v1/enrol/page /v1/openid /v1/openid/authorization \
                    /v1/openid/session /v1/session /v1/topology";
    assert_eq!(public_paths.join(" "), expected);
}

#[test]
fn bad_input_gets_an_error_that_names_the_cause() {
    let cluster = DevCluster::start(&["--control-nodes", "1", "--relays-per-site", "1"]);
    let client = cluster.create_client();
    let cases = [
        (build_post("/v1/changes", "{"), "line 1"),
        (build_post("/v1/changes", [0xff; 8]), "JSON"),
        (
            build_post("/v1/changes", format!(r#"{{"operations":[{{"a":{}"#, "[".repeat(9999))),
            "recursion limit",
        ),
        (build_post("/v1/changes", r#"{"operations": []}"#), "got 0"),
        (build_post("/v1/changes", r#"{"operations": [{"op": "mute", "usr": "A"}]}"#), "`usr`"),
        (build_post("/v1/changes", r#"{"operations": [], "base_version": -1}"#), "base_version"),
        (build_post("/v1/changes", r#"{"key": "", "operations": []}"#), "key must"),
        (build_post("/v1/session", vec![b' '; 20_000]), "at most 16384 bytes"),
        (build_post("/v1/restore", "not a backup"), "not a usable backup"),
        (build_post("/v1/restore", ""), "not a usable backup"),
        (build_post("/v1/enrol/headset", r#"{"token": "x", "certificate_request": ""}"#), "QV1-"),
        (Request::get("/v1/changes?limit=0"), "limit must be in"),
        (Request::get("/v1/changes/x/effect"), "`x`"),
        (Request::get("/v1/changes/99/effect"), "version 99"),
        (Request::get("/v1/users?site=Nowhere"), "Nowhere"),
        (Request::get("/v1/quality?window_s=-1"), "window_s"),
        (Request::get("/v1/nothing"), "/openapi.json"),
    ];
    block_on(async {
        for (request, expected_text) in cases {
            let result = client.send_request(request).await;
            let is_expected = matches!(&result, Err(RequestError::Invalid(error)) if error.message.contains(expected_text));
            assert!(is_expected, "expected {expected_text:?}, got {result:?}");
        }
    });
    assert_eq!(cluster.run_line("status")["version"], 1);
}
