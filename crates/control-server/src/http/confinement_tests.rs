//! The panic boundary around an API request.

use std::sync::Arc;
use std::time::SystemTime;

use axum::routing::get;
use axum::{Json, Router};
use quayvox_api::{API_SERVER_NAME, Client, ClientConfig, Request};
use quayvox_node::pki::*;
use quayvox_protocol::confinement::enable_confinement;

async fn handle_with_defect() -> Json<u32> {
    tokio::task::yield_now().await;
    panic!("a defect that a request triggers")
}

#[tokio::test]
async fn a_panic_in_a_handler_costs_only_its_request() {
    enable_confinement();
    let authority = CertificateAuthority::generate().unwrap();
    let tls = authority.issue_https_credentials(vec![API_SERVER_NAME.into()], SystemTime::now());
    let TlsCredentials { ca_certificate, certificate, private_key } = tls.unwrap();
    let chain = vec![decode_certificate(&certificate).unwrap()];
    let mut config = rustls::ServerConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(chain, decode_private_key(&private_key).unwrap())
        .unwrap();
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![listener.local_addr().unwrap()];
    let router = Router::new().route("/defect", get(handle_with_defect)).fallback(async || Json(7));
    let acceptor = Arc::new(config).into();
    tokio::spawn(super::serve_connections(listener, acceptor, router, std::future::pending()));

    let client = Client::new(ClientConfig::new(addresses, ca_certificate, None)).unwrap();
    let fetch_body = async |path| client.broadcast_request(&Request::get(path)).await.remove(0);
    let error = fetch_body("/defect").await.unwrap_err();
    assert!(error.to_string().contains("the request caused an internal error"), "{error}");
    assert_eq!(fetch_body("/intact").await.unwrap(), "7");
}
