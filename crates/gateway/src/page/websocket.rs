//! A tunnel over TCP, for a network that blocks UDP. Each binary message is one fragment.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::bail;
use axum::Extension;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use futures_util::{SinkExt, StreamExt};
use quayvox_transport::quic::tunnel::TunnelCodec;
use tokio::net::UdpSocket;

use super::listener::AnonymousPermit;
use super::{PageServer, SharedServer};
use crate::DropReason;
use crate::allowance::Allowance;
use crate::gateway::MAX_TUNNEL_COUNT;
use crate::server::{RECEIVE_BUFFER_SIZE, connect_to_relay};

/// A fragment that TCP has not taken by then is of no use.
const MAX_FRAGMENT_AGE: Duration = Duration::from_millis(200);
const MAX_QUEUED_FRAGMENT_COUNT: usize = 256;
const BUFFER_SIZE: usize = 4096;

pub(super) async fn open_tunnel(
    server: SharedServer,
    Extension(permit): Extension<AnonymousPermit>,
    upgrade: WebSocketUpgrade,
) -> Response {
    let mut statistics = server.statistics.lock_tcp_statistics();
    if statistics.tunnel_count >= MAX_TUNNEL_COUNT {
        statistics.count_drop(DropReason::TunnelLimit);
        return StatusCode::SERVICE_UNAVAILABLE.into_response();
    }
    drop(statistics);
    let upgrade = upgrade
        .max_message_size(RECEIVE_BUFFER_SIZE)
        .max_frame_size(RECEIVE_BUFFER_SIZE)
        .read_buffer_size(BUFFER_SIZE)
        .max_write_buffer_size(BUFFER_SIZE)
        .write_buffer_size(0);
    upgrade.on_upgrade(async move |websocket| {
        server.statistics.lock_tcp_statistics().tunnel_count += 1;
        if let Err(error) = run_tunnel(&server, websocket, permit).await {
            tracing::debug!(%error, "tunnel closed");
        }
        server.statistics.lock_tcp_statistics().tunnel_count -= 1;
    })
}

async fn run_tunnel(
    server: &PageServer,
    websocket: WebSocket,
    permit: AnonymousPermit,
) -> anyhow::Result<()> {
    let relay = UdpSocket::from_std(connect_to_relay(server.address)?)?;
    let (mut sink, mut messages) = websocket.split();
    let (mut allowance, mut permit) = (Allowance::new(Instant::now()), Some(permit));
    let (mut codec, mut buffer) = (TunnelCodec::default(), [0; RECEIVE_BUFFER_SIZE]);
    let mut queue = VecDeque::<(Instant, Vec<u8>)>::new();
    let count_drop = |reason| server.statistics.lock_tcp_statistics().count_drop(reason);
    loop {
        // It ends only with an error.
        let write_queue = poll_fn(|context| {
            loop {
                std::task::ready!(sink.poll_flush_unpin(context))?;
                std::task::ready!(sink.poll_ready_unpin(context))?;
                match queue.pop_front() {
                    Some((time, _)) if time.elapsed() > MAX_FRAGMENT_AGE => {
                        count_drop(DropReason::TunnelRate)
                    }
                    Some((_, fragment)) => sink.start_send_unpin(Message::binary(fragment))?,
                    None => return Poll::<Result<(), axum::Error>>::Pending,
                }
            }
        });
        tokio::select! {
            result = write_queue => result?,
            message = messages.next() => {
                let fragment = match message.transpose()? {
                    Some(Message::Binary(fragment)) => fragment,
                    // A proxy may send these. They count towards the rate.
                    Some(Message::Ping(_) | Message::Pong(_)) => Default::default(),
                    _ => return Ok(()),
                };
                if !allowance.admit_datagram(server.clock.now()) {
                    count_drop(DropReason::TunnelRate);
                    // A flood must not keep this thread from the other tunnels.
                    tokio::time::sleep(Duration::from_millis(1)).await;
                } else if let Some(datagram) = codec.decode_fragment(&fragment) {
                    // A datagram that the kernel refuses is lost, as it may be in the network.
                    let _ = relay.send(&datagram).await;
                }
            }
            length = relay.recv(&mut buffer) => {
                let (now, datagram) = (Instant::now(), &buffer[..length?]);
                allowance.record_relay_datagram(now, datagram);
                permit.take_if(|_| allowance.is_authenticated);
                queue.extend(codec.encode_datagram(datagram).map(|fragment| (now, fragment)));
                while queue.len() > MAX_QUEUED_FRAGMENT_COUNT {
                    queue.pop_front();
                    count_drop(DropReason::TunnelRate);
                }
            }
            () = tokio::time::sleep_until(allowance.expires_at.into()) => {
                bail!("the tunnel carries no authenticated headset")
            }
        }
    }
}
