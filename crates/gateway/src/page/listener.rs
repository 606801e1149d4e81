//! Accepts TLS connections. Until one carries an authenticated headset, it is anonymous, and counts
//! towards limits that keep the relay's descriptors and CPU available for speech.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use quayvox_relay::rate_limit::RateLimiter;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::PageServer;
use crate::DropReason;
use crate::gateway::{MAX_HANDSHAKE_BURST_COUNT, MAX_HANDSHAKES_PER_SECOND};

const MAX_ANONYMOUS_COUNT: usize = 2048;
/// A browser opens six connections for a first load, and a guest network may have one address.
const MAX_ANONYMOUS_COUNT_PER_IP: usize = 256;
/// For the TLS handshake, and for the head of each request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough for the voice module at 100 kbit/s. It does not apply to a tunnel.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(120);
/// A slow link then loses speech, where it would otherwise queue seconds of it in the kernel.
const MAX_UNSENT_SIZE: u32 = 4096;
const BIND_RETRY_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
struct AnonymousCounts {
    total: usize,
    by_ip: HashMap<IpAddr, usize>,
}

/// A request extension. The connection is counted until the last clone is dropped.
pub(super) type AnonymousPermit = Arc<Permit>;

pub(super) struct Permit {
    pub ip: IpAddr,
    counts: Arc<Mutex<AnonymousCounts>>,
}

impl Permit {
    fn acquire(shared: &Arc<Mutex<AnonymousCounts>>, ip: IpAddr) -> Option<AnonymousPermit> {
        let mut counts = shared.lock().expect("no panic while locked");
        if counts.total >= MAX_ANONYMOUS_COUNT
            || counts.by_ip.get(&ip) >= Some(&MAX_ANONYMOUS_COUNT_PER_IP)
        {
            return None;
        }
        counts.total += 1;
        *counts.by_ip.entry(ip).or_default() += 1;
        Some(Arc::new(Self { ip, counts: shared.clone() }))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut counts = self.counts.lock().expect("no panic while locked");
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_ip.remove(&self.ip) {
            counts.by_ip.insert(self.ip, count - 1);
        }
    }
}

/// Another program may hold the TCP port, which must not keep the relay from carrying speech.
async fn bind_listener(address: SocketAddr) -> TcpListener {
    let mut has_warned = false;
    loop {
        match TcpListener::bind(address).await {
            Ok(listener) => return listener,
            Err(_) if has_warned => {}
            Err(error) => {
                tracing::warn!(%error, %address, "cannot bind the TCP port of the worker's page")
            }
        }
        has_warned = true;
        sleep(BIND_RETRY_DELAY).await;
    }
}

pub(super) async fn serve_connections(server: &PageServer, acceptor: TlsAcceptor, router: Router) {
    let (mut listener, counts) = (bind_listener(server.address).await, Arc::default());
    let mut limiter =
        RateLimiter::<MAX_HANDSHAKES_PER_SECOND, MAX_HANDSHAKE_BURST_COUNT>::default();
    loop {
        let (stream, address) = Listener::accept(&mut listener).await;
        let Some(permit) = Permit::acquire(&counts, address.ip()) else {
            server.statistics.lock_tcp_statistics().count_drop(DropReason::TunnelLimit);
            continue;
        };
        while !limiter.try_acquire(server.clock.now()) {
            sleep(Duration::from_secs(1) / MAX_HANDSHAKES_PER_SECOND as u32).await;
        }
        let serve = serve_connection(stream, acceptor.clone(), router.clone(), permit);
        tokio::spawn(async move {
            if let Ok(Err(error)) = timeout(CONNECTION_TIMEOUT, serve).await {
                tracing::debug!(%address, %error, "a page's connection failed");
            }
        });
    }
}

async fn serve_connection(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    router: Router,
    permit: AnonymousPermit,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_SIZE)?;
    let mut stream = timeout(REQUEST_TIMEOUT, acceptor.accept(stream)).await??;
    stream.get_mut().1.set_buffer_limit(Some(MAX_UNSENT_SIZE as usize));
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        request.extensions_mut().insert(permit.clone());
        router.call(request)
    });
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(REQUEST_TIMEOUT);
    Ok(builder.serve_connection(TokioIo::new(stream), service).with_upgrades().await?)
}

#[test]
fn limits_anonymous_connections_by_address_and_in_total() {
    let counts = Arc::default();
    let acquire_all = |host| {
        Vec::from_iter(std::iter::from_fn(|| Permit::acquire(&counts, [192, 0, 2, host].into())))
    };
    let mut permits = Vec::from_iter((0..9).map(acquire_all));
    assert_eq!(
        Vec::from_iter(permits.iter().map(Vec::len)),
        [256, 256, 256, 256, 256, 256, 256, 256, 0]
    );
    permits[0].truncate(250);
    assert_eq!([1, 0, 9].map(|host| acquire_all(host).len()), [0, 6, 6]);
    drop(permits);
    assert!(counts.lock().unwrap().by_ip.is_empty());
}
