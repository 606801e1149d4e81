//! The thread that drives the engine with datagrams, audio blocks, commands and timers.

mod commands;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, bail};
use crossbeam_channel::Receiver;
use quayvox_headset::{DeviceFaults, Event, Headset, HeadsetConfig, TalkMode};
use quayvox_node::process::register_shutdown_flag;
use quayvox_node::udp::{ReceiveBatch, SendBatch, bind_client_socket};
use quayvox_node::{Credentials, HeadsetStack, Renewal, Waker};
use quayvox_protocol::machine::{DatagramEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Role, SiteId, Topology};

use crate::context::{Context, Input};
use crate::notice::{Directory, Notice};
use crate::options::{Options, TalkOption};
use crate::sound::{Sink, Source, open_sink, open_source};

const BATCH_CAPACITY: usize = 32;
const MAX_RENDER_LATENESS: Duration = Duration::from_millis(1);
/// After its first view, the headset waits this long for a standby relay before it counts as ready.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct EngineLoop {
    context: Context,
    inputs: Receiver<Input>,
    renewal: Renewal,
    stack: HeadsetStack<Headset>,
    socket: UdpSocket,
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    source: Box<dyn Source>,
    sink: Box<dyn Sink>,
    directory: Directory,
    user_name: Arc<str>,
    talk_mode: TalkOption,
    /// The value of `--channel` until it is selected. Nothing is sent meanwhile, so that no speech
    /// goes to another channel.
    pending_channel: Option<String>,
    has_been_ready: bool,
    ready_deadline: Option<LocalTime>,
    end_time: Option<LocalTime>,
    is_stopping: Arc<AtomicBool>,
}

impl EngineLoop {
    pub fn new(
        credentials_path: &Path,
        options: &Options,
        context: &Context,
        inputs: Receiver<Input>,
    ) -> anyhow::Result<Self> {
        let credentials = Credentials::load(credentials_path)?;
        let Identity::Headset { user, headset } = credentials.parse_identity()? else {
            bail!(
                "{} holds a node's credentials; create a headset's with `quayvox headset enrol`",
                credentials_path.display()
            );
        };
        let topology = credentials.topology.clone();
        let site = options
            .site
            .as_deref()
            .map_or(Ok(credentials.site), |name| find_site(&topology, name))?;
        let socket =
            bind_client_socket(options.bind.unwrap_or_else(|| get_wildcard_address(&topology)))?;
        if let Some(address) = options.bind
            && address.ip() != Ipv6Addr::UNSPECIFIED
            && !topology
                .iter_nodes(Role::Relay)
                .any(|relay| relay.address.is_ipv6() == address.is_ipv6())
        {
            bail!("--bind must have the IP version of the relays, got {address}");
        }
        options.check_files_differ()?;
        let source = open_source(&options.get_input(), options.device, context)?;
        let sink = open_sink(&options.output, options.device, context)?;

        let mut config = HeadsetConfig::new(user, headset, site, topology.clone());
        config.talk_mode =
            if options.channel.is_some() { TalkMode::Off } else { options.talk.into() };
        config.plays_cues = !options.no_cues;
        config.has_gain_control = !options.no_gain_control;
        let now = context.clock.now();
        Ok(Self {
            stack: HeadsetStack::new(
                Headset::new(config, rand::random(), now),
                &credentials.tls,
                now,
            )?,
            user_name: credentials.name.as_str().into(),
            renewal: Renewal::spawn(credentials_path.into(), credentials)?,
            context: context.clone(),
            inputs,
            socket,
            receive_batch: ReceiveBatch::new(BATCH_CAPACITY),
            send_batch: SendBatch::new(BATCH_CAPACITY),
            source,
            sink,
            directory: Directory::new(topology),
            talk_mode: options.talk,
            pending_channel: options.channel.clone(),
            has_been_ready: false,
            ready_deadline: None,
            end_time: options.duration.map(|seconds| now + Duration::from_secs(seconds.into())),
            is_stopping: register_shutdown_flag()?,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let mut result = Ok(());
        while result.is_ok()
            && !self.is_stopping.load(Ordering::Relaxed)
            && self.end_time.is_none_or(|end_time| self.context.clock.now() < end_time)
        {
            result = self.run_iteration();
        }
        self.stack.engine.set_talk_mode(self.context.clock.now(), TalkMode::Off);
        self.send_datagrams();
        self.stack.transport.close_all(self.context.clock.now());
        self.send_datagrams();
        self.context.publish_notice(Notice::Stopped);
        result
    }

    fn run_iteration(&mut self) -> anyhow::Result<()> {
        let datagrams = self.receive_batch.receive(&self.socket)?;
        let now = self.context.clock.now();
        // Captures first, so that a new view or a command never applies to earlier samples.
        self.source
            .read_blocks(now, &mut |end_time, block| self.stack.engine.capture(end_time, block));
        for (source, datagram) in datagrams {
            self.stack.handle_datagram(now, source, datagram);
        }
        let now = self.context.clock.now();
        self.render_audio(now);
        let input = self.inputs.try_recv();
        let is_idle = input.is_err();
        match input {
            Ok(Input::Command(command, reply)) => {
                let _ = reply
                    .send(self.execute_command(now, command).unwrap_or_else(Notice::from_error));
            }
            Ok(Input::Stop(result)) => {
                result.map(|()| self.is_stopping.store(true, Ordering::Relaxed))?
            }
            Err(_) => {}
        }
        if self.stack.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.stack.handle_timeout(now);
        }
        self.send_datagrams();
        self.publish_events(now);
        if is_idle {
            let deadlines = [self.source.get_deadline(), self.stack.poll_timeout()];
            let deadline = deadlines.into_iter().flatten().fold(self.sink.get_deadline(), Ord::min);
            let capture_socket =
                self.source.get_wake_socket(self.stack.engine.get_missing_sample_count());
            let sockets = capture_socket.into_iter().chain([self.socket.as_fd()]);
            Waker::wait_for_any(
                std::iter::once(&self.context.waker),
                sockets,
                deadline - self.context.clock.now(),
            )?;
        }
        Ok(())
    }

    fn render_audio(&mut self, now: LocalTime) {
        if now > self.sink.get_deadline() + MAX_RENDER_LATENESS {
            // Gives the engine the time, so that it drops the frames that have expired meanwhile.
            self.stack.handle_timeout(now);
        }
        self.stack.engine.set_device_delay(self.get_device_delay());
        let engine = &mut self.stack.engine;
        self.sink.write_blocks(now, &mut |start_time, block| engine.render(start_time, block));
        self.stack.engine.set_device_faults(now, self.get_device_faults());
    }

    fn get_device_faults(&self) -> DeviceFaults {
        DeviceFaults {
            is_microphone_lost: self.source.is_lost(),
            is_earpiece_lost: self.sink.is_lost(),
        }
    }

    fn get_device_delay(&self) -> Duration {
        self.source.get_latency() + self.sink.get_latency()
    }

    fn send_datagrams(&mut self) {
        let now = self.context.clock.now();
        self.send_batch.send_all(&self.socket, |buffer| self.stack.poll_transmit(now, buffer));
    }

    fn publish_events(&mut self, now: LocalTime) {
        while let Some(event) = self.stack.engine.poll_event() {
            if let Event::ViewApplied(_) = event {
                self.ready_deadline.get_or_insert(now + STANDBY_TIMEOUT);
                self.select_pending_channel(now);
            }
            if let Some(notice) = self.directory.convert_event(event) {
                self.context.publish_notice(notice);
            }
        }
        self.renewal.synchronize(&self.directory.topology, &mut self.stack.transport);
        if !self.has_been_ready
            && (self.stack.engine.is_ready()
                || self.ready_deadline.is_some_and(|deadline| deadline <= now))
        {
            self.has_been_ready = true;
            self.source.mark_ready();
            self.context.publish_notice(Notice::Ready);
        }
    }
}

fn find_site(topology: &Topology, name: &str) -> anyhow::Result<SiteId> {
    topology.find_site(name).map(|site| site.id).with_context(|| {
        let names: Vec<_> = topology.sites.values().map(|site| &*site.name).collect();
        format!("--site must be one of {names:?}, got {name:?}")
    })
}

fn get_wildcard_address(topology: &Topology) -> SocketAddr {
    if topology.iter_nodes(Role::Relay).any(|relay| relay.address.is_ipv6()) {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    } else {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    }
}
