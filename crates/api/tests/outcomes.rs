//! The client's retry rules, against scripted control nodes on loopback.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use quayvox_api::types::*;
use quayvox_api::{API_SERVER_NAME, Client, ClientConfig, RequestError};
use quayvox_routing::{Lineage, Operation, Version};
use tokio::net::{TcpListener, TcpSocket};
use tokio_rustls::TlsAcceptor;

#[derive(Clone, Copy)]
enum Reply {
    Acknowledge,
    Error(ErrorCode),
    CommittedError(ErrorCode),
    Hang,
    /// Acknowledges after one second, and answers probes meanwhile.
    Delay,
    /// Fails after a third of the client's timeout, like a node that has just lost its majority.
    DelayedError(ErrorCode),
}

#[derive(Clone, Copy, PartialEq)]
enum MockNode {
    Ready,
    ReadOnly,
    NoLeader,
    /// Reports that it is ready, and refuses reads.
    InMinority,
    Stopped,
}

/// The replies to consecutive attempts, whichever node gets them. The last one repeats.
struct Script {
    replies: Vec<Reply>,
    received_keys: Mutex<Vec<String>>,
}

/// A hanging change holds it, so that the whole node hangs.
type NodeLock = State<Arc<tokio::sync::Mutex<()>>>;

async fn answer_change(script: Arc<Script>, lock: NodeLock, key: String) -> Response {
    let reply = {
        let mut keys = script.received_keys.lock().unwrap();
        keys.push(key.clone());
        script.replies[keys.len().min(script.replies.len()) - 1]
    };
    if matches!(reply, Reply::Delay) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    if matches!(reply, Reply::DelayedError(_)) {
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
    match reply {
        Reply::Acknowledge | Reply::Delay => {
            Json(Acknowledgement { version: Version(7), lineage: Lineage(1), key }).into_response()
        }
        Reply::Error(code) | Reply::CommittedError(code) | Reply::DelayedError(code) => {
            let committed = matches!(reply, Reply::CommittedError(_));
            let status = StatusCode::from_u16(code.get_http_status()).unwrap();
            (status, Json(ApiError { code, message: "scripted".into(), committed })).into_response()
        }
        Reply::Hang => {
            let _guard = lock.lock().await;
            std::future::pending().await
        }
    }
}

async fn serve_node(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    node: MockNode,
    script: Arc<Script>,
) {
    let get_health = move |lock: NodeLock| async move {
        let _guard = lock.lock().await;
        let (ready, read_only) = (matches!(node, Ready | MockNode::InMinority), node == ReadOnly);
        Json(Health { ready, read_only, recovering: false, message: "no leader".into() })
    };
    let post_change = move |lock: NodeLock, Json(body): Json<ChangeRequest>| {
        answer_change(script, lock, body.key)
    };
    let read_status = if node == Ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    let router = Router::new()
        .route("/v1/sites", get(async move || read_status))
        .route("/healthz", get(get_health))
        .route("/v1/changes", post(post_change).get(|| async { "records" }))
        .with_state(Arc::default());
    while let Ok((stream, _)) = listener.accept().await {
        let (handshake, service) =
            (acceptor.accept(stream), TowerToHyperService::new(router.clone()));
        tokio::spawn(async move {
            let stream = TokioIo::new(handshake.await?);
            Builder::new(TokioExecutor::new()).serve_connection(stream, service).await
        });
    }
}

/// The returned sockets reserve the ports of the stopped nodes.
fn start_nodes(nodes: &[MockNode], replies: &[Reply]) -> (Client, Arc<Script>, Vec<TcpSocket>) {
    let identity = rcgen::generate_simple_self_signed([API_SERVER_NAME.to_string()]).unwrap();
    let private_key = identity.signing_key.serialize_der().try_into().unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is compiled in")]
    let builder = rustls::ServerConfig::builder().with_no_client_auth();
    let mut tls = builder.with_single_cert(vec![identity.cert.der().clone()], private_key).unwrap();
    tls.alpn_protocols = vec![b"h2".to_vec()];
    let acceptor = TlsAcceptor::from(Arc::new(tls));

    let script = Arc::new(Script { replies: replies.to_vec(), received_keys: Mutex::default() });
    let mut config = ClientConfig::new(Vec::new(), identity.cert.pem(), None);
    config.timeout = Duration::from_secs(6);
    let mut closed_sockets = Vec::new();
    for &node in nodes {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        config.addresses.push(socket.local_addr().unwrap());
        if node == MockNode::Stopped {
            closed_sockets.push(socket);
            continue;
        }
        let listener = socket.listen(16).unwrap();
        tokio::spawn(serve_node(listener, acceptor.clone(), node, script.clone()));
    }
    (Client::new(config).unwrap(), script, closed_sockets)
}

/// Returns the outcome of one change, and the number of attempts that reached a node.
async fn submit_change(
    nodes: &[MockNode],
    replies: &[Reply],
) -> (Result<Acknowledgement, RequestError>, usize) {
    let (client, script, _closed_sockets) = start_nodes(nodes, replies);
    let request = ChangeRequest::new(Operation::mute_user("Anna"));
    let result = client.submit_change(&request).await;
    let keys = script.received_keys.lock().unwrap();
    assert!(keys.iter().all(|key| *key == request.key), "each attempt must carry the same key");
    (result, keys.len())
}

use ErrorCode::{Conflict, Refused, Unauthenticated, Unknown};
use MockNode::{NoLeader, ReadOnly, Ready, Stopped};
use Reply::{Acknowledge, CommittedError, Delay, Error, Hang};

#[tokio::test]
async fn skips_nodes_that_cannot_serve() {
    let outcome = submit_change(&[Stopped, NoLeader, Ready], &[Acknowledge]).await;
    assert!(matches!(outcome, (Ok(_), 1)), "{outcome:?}");
}

#[tokio::test]
async fn read_only_node_gets_reads_and_no_changes() {
    let (client, ..) = start_nodes(&[ReadOnly], &[Acknowledge]);
    let request = quayvox_api::Request::get("/v1/changes");
    assert_eq!(client.send_request(request).await.unwrap(), "records");
    let outcome = submit_change(&[ReadOnly], &[Acknowledge]).await;
    assert!(matches!(outcome, (Err(RequestError::Refused(_)), 0)), "{outcome:?}");
}

#[tokio::test]
async fn refuses_change_that_reached_no_node() {
    let outcome = submit_change(&[Stopped, NoLeader], &[Acknowledge]).await;
    assert!(matches!(outcome, (Err(RequestError::Refused(_)), 0)), "{outcome:?}");
}

#[tokio::test]
async fn retries_after_refusal_and_unknown_outcome() {
    let outcome = submit_change(&[Ready], &[Error(Refused), Error(Unknown), Acknowledge]).await;
    assert!(matches!(outcome, (Ok(_), 3)), "{outcome:?}");
}

#[tokio::test]
async fn uncommitted_errors_do_not_resolve_unknown_attempt() {
    let replies = [Error(Unknown), Error(Unauthenticated), Error(Refused)];
    let outcome = submit_change(&[Ready, Ready], &replies).await;
    assert!(matches!(outcome, (Err(RequestError::Unknown(_)), 3..)), "{outcome:?}");
}

#[tokio::test]
async fn refusal_does_not_resolve_unanswered_attempt() {
    let outcome = submit_change(&[Ready, Ready], &[Hang, Error(Refused)]).await;
    assert!(matches!(outcome, (Err(RequestError::Unknown(_)), 2..)), "{outcome:?}");
}

#[tokio::test]
async fn committed_error_resolves_unknown_attempt() {
    let outcome = submit_change(&[Ready], &[Error(Unknown), CommittedError(Conflict)]).await;
    assert!(matches!(outcome, (Err(RequestError::Invalid(_)), 2)), "{outcome:?}");
}

#[tokio::test]
async fn tries_another_node_while_one_hangs() {
    let outcome = submit_change(&[Ready, Ready], &[Hang, Acknowledge]).await;
    assert!(matches!(outcome, (Ok(_), 2)), "{outcome:?}");
}

#[tokio::test]
async fn does_not_duplicate_a_slow_attempt_on_a_responsive_node() {
    let outcome = submit_change(&[Ready, Ready], &[Delay]).await;
    assert!(matches!(outcome, (Ok(_), 1)), "{outcome:?}");
}

#[tokio::test]
async fn tries_the_majority_after_a_late_refusal() {
    let outcome = submit_change(&[Ready; 3], &[Reply::DelayedError(Refused), Acknowledge]).await;
    assert!(matches!(outcome, (Ok(_), 2)), "{outcome:?}");
}

#[tokio::test]
async fn does_not_wait_for_a_second_node_of_a_minority() {
    let outcome = submit_change(&[MockNode::InMinority; 2], &[Reply::DelayedError(Refused)]).await;
    assert!(matches!(outcome, (Err(RequestError::Refused(_)), 1)), "{outcome:?}");
}
