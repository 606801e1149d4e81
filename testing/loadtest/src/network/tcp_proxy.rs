//! Carries HTTPS between one site's API client and one control node.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use quayvox_harness::HarnessTime;
use quayvox_harness::network::{Endpoint, NetworkConditions, WanQueues, WiredNetwork};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use crate::clock::HarnessClock;

/// Linux's least retransmission timeout.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const SEGMENT_SIZE: usize = 1460;
/// Linux's initial congestion window. It keeps a large request from filling a WAN queue.
const WINDOW_SEGMENT_COUNT: usize = 10;

/// Delays each segment like a packet. A lost segment is sent again after a timeout, and holds back
/// the segments that follow it.
#[derive(Clone)]
pub struct TcpProxy {
    pub client: Endpoint,
    pub server: Endpoint,
    pub server_address: SocketAddr,
    pub conditions: watch::Receiver<Arc<NetworkConditions>>,
    pub wan_queues: WanQueues,
    pub clock: HarnessClock,
    pub seed: u64,
}

impl TcpProxy {
    /// Returns the address at which the proxy accepts connections until the runtime stops.
    pub async fn start(mut self) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                self.seed = self.seed.wrapping_add(1);
                tokio::spawn(self.clone().forward_connection(client));
            }
        });
        Ok(address)
    }

    async fn forward_connection(self, mut client: TcpStream) -> io::Result<()> {
        let mut server = TcpStream::connect(self.server_address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let (client_reader, client_writer) = client.split();
        let (server_reader, server_writer) = server.split();
        let requests = self.forward_stream(client_reader, server_writer, self.client, self.server);
        let responses = self.forward_stream(server_reader, client_writer, self.server, self.client);
        tokio::try_join!(requests, responses).map(drop)
    }

    async fn forward_stream(
        &self,
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        source: Endpoint,
        destination: Endpoint,
    ) -> io::Result<()> {
        let (sender, mut segments) = mpsc::unbounded_channel::<(HarnessTime, Vec<u8>)>();
        let read_segments = async move {
            let mut is_open = true;
            while is_open {
                let mut segment = Vec::with_capacity(SEGMENT_SIZE);
                // The end of the stream travels as an empty segment, so it is delayed too.
                is_open = reader.read_buf(&mut segment).await.is_ok_and(|length| length > 0);
                sender.send((self.clock.get_time(), segment)).map_err(io::Error::other)?;
            }
            Ok(())
        };
        let write_segments = async {
            let mut paths = WiredNetwork::new(
                self.conditions.borrow().clone(),
                self.wan_queues.clone(),
                self.seed,
            );
            // The arrival times of the latest `WINDOW_SEGMENT_COUNT` segments.
            let mut window = VecDeque::from([HarnessTime(0); WINDOW_SEGMENT_COUNT]);
            let mut next = None;
            while let Some((read_at, mut segment)) = match next.take() {
                None => segments.recv().await,
                unsent => unsent,
            } {
                let mut sent_at = window.pop_front().map_or(read_at, |time| time.max(read_at));
                // As in TCP, the writes that have waited for the window share a segment.
                while let Ok((read_at, bytes)) = segments.try_recv() {
                    if read_at > sent_at || segment.len() + bytes.len() > SEGMENT_SIZE {
                        next = Some((read_at, bytes));
                        break;
                    }
                    segment.extend(bytes);
                }
                let arrival = loop {
                    paths.conditions = self.conditions.borrow().clone();
                    match paths.transmit_packet(sent_at, source, destination, segment.len()).min() {
                        Some(arrival) => break arrival,
                        None => sent_at = sent_at + RETRANSMISSION_TIMEOUT,
                    }
                    self.sleep_until(sent_at).await;
                };
                window.push_back(arrival);
                self.sleep_until(arrival).await;
                writer.write_all(&segment).await?;
            }
            writer.shutdown().await
        };
        tokio::try_join!(read_segments, write_segments).map(drop)
    }

    async fn sleep_until(&self, deadline: HarnessTime) {
        let remaining = deadline - self.clock.get_time();
        if !remaining.is_zero() {
            sleep(remaining).await;
        }
    }
}
