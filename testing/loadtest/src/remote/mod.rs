//! Connects a coordinator to workers on other machines.

mod framing;
mod tls;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use tokio::io::split;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsStream};

use self::framing::{read_message, write_message};
use crate::clock::{ClockSynchronizer, HarnessClock, PROBE_WINDOW};
use crate::worker::{MachineOptions, Request, Response, ResponseSender, WorkerHandle};

const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a worker waits for its coordinator to start.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
/// The limit for one message. Clock probes keep a live connection busy.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(120);

/// The coordinator's end.
pub struct WorkerListener {
    listener: TcpListener,
    acceptor: TlsAcceptor,
}

impl WorkerListener {
    pub async fn bind(address: SocketAddr) -> anyhow::Result<Self> {
        let (acceptor, _) = tls::create_endpoints()?;
        let listener = TcpListener::bind(address).await;
        Ok(Self {
            acceptor,
            listener: listener.with_context(|| format!("cannot listen on {address}"))?,
        })
    }

    /// Waits for the next worker that knows the secret, and returns the sender of its requests.
    pub async fn accept_worker(
        &self,
        clock: HarnessClock,
        responses: ResponseSender,
    ) -> anyhow::Result<UnboundedSender<Request>> {
        let (stream, address) = loop {
            let (stream, address) = self.listener.accept().await?;
            stream.set_nodelay(true)?;
            match timeout(HANDSHAKE_TIMEOUT, self.acceptor.accept(stream)).await {
                Ok(Ok(stream)) => break (stream, address),
                _ => eprintln!("Refused {address}: its secret or its version differs."),
            }
        };
        let (mut reader, mut writer) = split(stream);
        let (sender, mut requests) = unbounded_channel();
        tokio::spawn(async move {
            while let Some(request) = requests.recv().await {
                write_message(&mut writer, &request).await?;
            }
            anyhow::Ok(())
        });
        let replies = sender.clone();
        tokio::spawn(async move {
            loop {
                let response = read_before_timeout(&mut reader).await.unwrap_or_else(|error| {
                    Response::Failed(format!("lost the worker at {address}: {error:#}"))
                });
                match response {
                    Response::ClockProbe { sent_us } => {
                        let answered_at = clock.get_time();
                        let _ = replies.send(Request::ClockReply { sent_us, answered_at });
                    }
                    Response::Failed(_) | Response::Finished(_) => {
                        return responses.send_response(response);
                    }
                    _ => responses.send_response(response),
                }
            }
        });
        Ok(sender)
    }
}

/// Connects to `coordinator` (a host and a port), and does this machine's share of one run.
pub async fn serve_coordinator(coordinator: &str, options: &MachineOptions) -> anyhow::Result<()> {
    let mut stream = connect_to_coordinator(coordinator).await?;
    let clock = HarnessClock::new();
    let mut synchronizer = ClockSynchronizer::new(clock.clone());
    let create_probe = || Response::ClockProbe { sent_us: clock.get_raw_micros() };
    let (sender, mut responses) = unbounded_channel();
    let responses_sender = ResponseSender { worker_index: 0, sender };
    let ip = stream.get_ref().0.local_addr()?.ip();
    let worker = WorkerHandle::start(options, ip, clock.clone(), responses_sender)?;

    // The first probes step the clock, so the worker gets no request before they are done.
    let mut early_requests = Vec::new();
    for _ in 0..PROBE_WINDOW {
        write_message(&mut stream, &create_probe()).await?;
        loop {
            let request = read_before_timeout(&mut stream).await?;
            let Request::ClockReply { sent_us, answered_at } = request else {
                early_requests.push(request);
                continue;
            };
            break synchronizer.add_probe(sent_us, answered_at, clock.get_raw_micros());
        }
    }
    early_requests.into_iter().for_each(|request| worker.send_request(request));

    let (mut reader, mut writer) = split(stream);
    let read_requests = async {
        loop {
            match read_before_timeout(&mut reader).await.context("lost the coordinator")? {
                Request::ClockReply { sent_us, answered_at } => {
                    synchronizer.add_probe(sent_us, answered_at, clock.get_raw_micros());
                }
                request => worker.send_request(request),
            }
        }
    };
    let write_responses = async {
        let mut probe_timer = tokio::time::interval(PROBE_INTERVAL);
        loop {
            let response = tokio::select! {
                _ = probe_timer.tick() => create_probe(),
                response = responses.recv() => response.context("the worker thread panicked")?.1,
            };
            write_message(&mut writer, &response).await?;
            match response {
                Response::Finished(_) => return Ok(()),
                Response::Failed(message) => bail!(message),
                _ => {}
            }
        }
    };
    tokio::pin!(read_requests);
    tokio::select! {
        result = &mut read_requests => return result,
        result = write_responses => result?,
    }
    // Closing with unread replies would reset the connection, and discard the end of the record.
    let _closed: anyhow::Result<()> = read_requests.await;
    Ok(())
}

async fn connect_to_coordinator(coordinator: &str) -> anyhow::Result<TlsStream<TcpStream>> {
    let (_, connector) = tls::create_endpoints()?;
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    let stream = loop {
        match TcpStream::connect(coordinator).await {
            Err(error)
                if error.kind() == std::io::ErrorKind::ConnectionRefused
                    && Instant::now() < deadline => {}
            result => break result.with_context(|| format!("cannot connect to {coordinator}"))?,
        }
        sleep(Duration::from_millis(200)).await;
    };
    stream.set_nodelay(true)?;
    let stream =
        connector.connect(tls::SERVER_NAME.try_into()?, stream).await.with_context(|| {
            let variable = tls::SECRET_VARIABLE;
            format!("the handshake with {coordinator} failed; use the same {variable} and version")
        })?;
    Ok(stream.into())
}

async fn read_before_timeout<Message: serde::de::DeserializeOwned>(
    reader: &mut (impl tokio::io::AsyncRead + Unpin),
) -> anyhow::Result<Message> {
    timeout(MESSAGE_TIMEOUT, read_message(reader)).await?
}
