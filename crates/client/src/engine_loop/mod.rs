//! The thread that drives the engine with datagrams, audio blocks, commands and timers.

mod commands;
mod socket;
mod wake_plan;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, bail};
use crossbeam_channel::Receiver;
use quayvox_headset::{DeviceFaults, Event, Headset, HeadsetConfig, TalkMode};
use quayvox_node::process::register_shutdown_flag;
use quayvox_node::udp::is_quic_datagram;
use quayvox_node::{Credentials, HeadsetStack, Renewal, Waker};
use quayvox_protocol::machine::{DatagramEndpoint, Timed};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Role, SiteId, Topology};

use crate::context::{Context, Input};
use crate::notice::{Directory, Notice};
use crate::options::{Options, TalkOption};
use crate::sound::{Sink, Source, open_sink, open_source};
use crate::state_file::StateFile;
use socket::{BATCH_CAPACITY, ClientSocket};
use wake_plan::WakePlanner;

const MAX_RENDER_LATENESS: Duration = Duration::from_millis(1);
/// After its first view, the headset waits this long for a standby relay before it counts as ready.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct EngineLoop {
    context: Context,
    inputs: Receiver<Input>,
    renewal: Renewal,
    stack: HeadsetStack<Headset>,
    socket: ClientSocket,
    state_file: StateFile,
    wake_planner: WakePlanner,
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
        let address = options.bind.unwrap_or_else(|| get_wildcard_address(&topology));
        let socket = ClientSocket::bind(address, context.clock)?;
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
        let state_path = options.state_file.clone();
        let state_path = state_path.unwrap_or(credentials_path.with_added_extension("state"));
        let (state_file, state) = StateFile::open(state_path, context);
        let now = context.clock.now();
        Ok(Self {
            state_file,
            stack: HeadsetStack::new(
                Headset::with_state(config, Some(state), rand::random(), now),
                &credentials.tls,
                now,
            )?,
            user_name: credentials.name.as_str().into(),
            renewal: Renewal::spawn(credentials_path.into(), credentials)?,
            context: context.clone(),
            inputs,
            socket,
            wake_planner: WakePlanner::default(),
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
        // An exit with an error is not planned, so the crew must get its alarm.
        if result.is_ok() {
            self.stack.engine.start_power_off(self.context.clock.now());
        }
        self.stack.engine.set_talk_mode(self.context.clock.now(), TalkMode::Off);
        while result.is_ok() && !self.stack.engine.is_power_off_complete(self.context.clock.now()) {
            result = self.run_iteration();
        }
        self.send_datagrams();
        self.stack.transport.close_all(self.context.clock.now());
        self.send_datagrams();
        self.state_file.flush_writes(self.context.clock.now(), &mut self.stack.engine);
        self.context.publish_notice(Notice::Stopped);
        result
    }

    fn run_iteration(&mut self) -> anyhow::Result<()> {
        let datagrams = self.socket.receive_datagrams()?;
        let is_socket_empty = datagrams.len() < BATCH_CAPACITY;
        let now = self.context.clock.now();
        let input = self.inputs.try_recv();
        let engine = &mut self.stack.engine;
        // A command or a new view must not apply to samples that were captured before it.
        if input.is_ok() || self.source.is_read_due(now, engine.get_missing_sample_count()) {
            capture_audio(now, self.source.as_mut(), engine);
        }
        for (arrived_at, source, datagram) in datagrams {
            if is_quic_datagram(datagram) {
                capture_audio(now, self.source.as_mut(), &mut self.stack.engine);
            }
            self.stack.handle_datagram(arrived_at, source, datagram);
        }
        let now = self.context.clock.now();
        self.render_audio(now);
        let is_idle = is_socket_empty && input.is_err();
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
            self.renewal.synchronize(&self.directory.topology, &mut self.stack.transport);
        }
        self.state_file.exchange_writes(now, &mut self.stack.engine);
        self.send_datagrams();
        self.publish_events(now);
        if is_idle {
            self.wait_for_input()?;
        }
        Ok(())
    }

    fn wait_for_input(&mut self) -> std::io::Result<()> {
        let (now, engine) = (self.context.clock.now(), &self.stack.engine);
        let audio_deadline =
            self.source.get_deadline().into_iter().fold(self.sink.get_deadline(), Ord::min);
        self.wake_planner.device_delay = self.get_device_delay();
        self.wake_planner.record_nack_count(now, engine.get_counters().sent_nack_count);
        let plan = self.wake_planner.plan_wake_up(now, audio_deadline, self.stack.poll_timeout());
        let capture_socket = self.source.request_wake_up(engine.get_missing_sample_count());
        let sockets = [capture_socket, plan.wakes_for_datagram.then(|| self.socket.as_fd())];
        let wakers = std::iter::once(&self.context.waker);
        Waker::wait_for_any(wakers, sockets.into_iter().flatten(), plan.deadline - now)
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
            ..DeviceFaults::default()
        }
    }

    fn get_device_delay(&self) -> Duration {
        self.source.get_latency() + self.sink.get_latency()
    }

    fn send_datagrams(&mut self) {
        self.socket.send_datagrams(&mut self.stack);
    }

    fn publish_events(&mut self, now: LocalTime) {
        while let Some(event) = self.stack.engine.poll_event() {
            if let Event::ViewApplied(_) = event {
                self.ready_deadline.get_or_insert(now + STANDBY_TIMEOUT);
                self.select_pending_channel(now);
            }
            if let Some(notice) = self.directory.convert_event(event, &self.stack.engine) {
                self.context.publish_notice(notice);
            }
        }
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

fn capture_audio(now: LocalTime, source: &mut dyn Source, engine: &mut Headset) {
    source.read_blocks(now, &mut |end_time, block| engine.capture(end_time, block));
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
