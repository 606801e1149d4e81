//! The thread that drives the engine with datagrams, audio blocks, commands and timers.

mod command_queue;
mod commands;
mod devices;
mod socket;
mod wake_plan;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, bail};
use crossbeam_channel::Receiver;
use quayvox_headset::{Event, Headset, HeadsetConfig, TalkMode};
use quayvox_node::process::register_shutdown_flag;
use quayvox_node::{Credentials, HeadsetStack, Renewal, Waker};
use quayvox_protocol::confinement::LoopConfinement;
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::{Role, SiteId, Topology};

use crate::command::Command;
use crate::context::{Context, Input};
use crate::network::links::open_links;
use crate::network::radio::spawn_radio_monitor;
use crate::notice::Notice;
use crate::options::Options;
use crate::state_file::StateFile;
use command_queue::{CommandQueue, Step};
use commands::{Controls, Request};
use devices::Devices;
use socket::ClientSockets;
use wake_plan::WakePlanner;

/// A command that applies later than this is answered at once, so that a caller who waits for the
/// reply can place its next command at the same position in the audio.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(15);
const MAX_RENDER_LATENESS: Duration = Duration::from_millis(1);
/// After its first view, the headset waits this long for a standby relay before it counts as ready.
const STANDBY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct EngineLoop {
    context: Context,
    inputs: Receiver<Input>,
    renewal: Renewal,
    stack: HeadsetStack<Headset>,
    sockets: ClientSockets,
    state_file: StateFile,
    wake_planner: WakePlanner,
    devices: Devices,
    controls: Controls,
    requests: CommandQueue<Request>,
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
        for address in options.bind.iter().filter(|address| address.ip() != Ipv6Addr::UNSPECIFIED) {
            if !topology
                .iter_nodes(Role::Relay)
                .any(|relay| relay.address.is_ipv6() == address.is_ipv6())
            {
                bail!("--bind must have the IP version of the relays, got {address}");
            }
        }
        let sources = options.collect_link_sources()?;
        let sockets = open_links(&sources, get_wildcard_address(&topology), context)?;
        spawn_radio_monitor(sources.clone(), context.clone())?;
        let devices = Devices::open(options, context)?;

        let mut config = HeadsetConfig::new(user, headset, site, topology.clone());
        config.talk_mode =
            if options.channel.is_some() { TalkMode::Off } else { options.talk.into() };
        config.has_second_link = sources.len() == 2;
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
            controls: Controls::new(&credentials, options, context),
            renewal: Renewal::spawn(credentials_path.into(), credentials, None)?,
            context: context.clone(),
            inputs,
            sockets: ClientSockets::new(sockets, context.clock),
            wake_planner: WakePlanner::default(),
            devices,
            requests: CommandQueue::new(),
            has_been_ready: false,
            ready_deadline: None,
            end_time: options.duration.map(|seconds| now + Duration::from_secs(seconds.into())),
            is_stopping: register_shutdown_flag()?,
        })
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        let (mut result, mut confinement) = (Ok(()), LoopConfinement::default());
        while result.is_ok()
            && !self.is_stopping.load(Ordering::Relaxed)
            && self.end_time.is_none_or(|end_time| self.context.clock.now() < end_time)
        {
            result = confinement.run_iteration(|| self.run_iteration()).unwrap_or(Ok(()));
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
        let now = self.context.clock.now();
        let input = self.inputs.try_recv();
        if input.is_ok() || self.devices.source.is_read_due(now, self.get_missing_sample_count()) {
            self.capture_audio(now);
        }
        let is_idle = self.sockets.receive_datagrams(&mut self.stack)? && input.is_err();
        let now = self.context.clock.now();
        if now > self.devices.sink.get_deadline() + MAX_RENDER_LATENESS {
            // Gives the engine the time, so that it drops the frames that have expired meanwhile.
            self.stack.handle_timeout(now);
        }
        self.devices.render_audio(now, self.controls.talk_mode, &mut self.stack.engine);
        match input {
            Ok(Input::Command(command, reply)) => {
                self.handle_request(Request { command, received_at: now, reply: Some(reply) });
            }
            Ok(Input::TalkButtons { are_lost }) => self.devices.are_talk_buttons_lost = are_lost,
            Ok(Input::LinkSocket(link, socket)) => {
                self.sockets.replace_socket(link, socket);
                self.stack.engine.handle_address_change(now);
                self.stack.transport.handle_address_change(now);
            }
            Ok(Input::Radio(state)) => {
                self.stack.engine.set_power_save(now, state.has_power_save);
                self.stack.engine.set_access_point(state.access_point);
            }
            Ok(Input::Stop(result)) => {
                result.map(|()| self.is_stopping.store(true, Ordering::Relaxed))?
            }
            Err(_) => {}
        }
        if self.stack.poll_timeout().is_some_and(|deadline| deadline <= now) {
            self.stack.handle_timeout(now);
            let HeadsetStack { engine, transport } = &mut self.stack;
            self.renewal.synchronize(now, &self.controls.directory.topology, transport);
            if let Some(topology) =
                self.renewal.discover_topology(now, engine.is_link_up(now), transport)
            {
                engine.update_topology(now, topology);
            }
        }
        self.state_file.exchange_writes(now, &mut self.stack.engine);
        self.controls.send_replies(now, self.state_file.is_writing);
        self.send_datagrams();
        self.publish_events(now);
        if is_idle {
            self.wait_for_input()?;
        }
        Ok(())
    }

    /// Queues a talk command at its position in the audio, and executes any other at once.
    fn handle_request(&mut self, mut request: Request) {
        let (now, engine) = (request.received_at, &mut self.stack.engine);
        self.is_stopping.fetch_or(request.command == Command::Quit, Ordering::Relaxed);
        let follows_request = request.command == Command::GetStatus
            && self.requests.get_last().is_some_and(|last| last.reply.is_some());
        if !request.command.affects_talk() && !follows_request {
            return self.controls.execute_request(engine, request, self.devices.get_status());
        }
        let mark = self.devices.source.get_mark(now);
        if let Some(reply) =
            request.reply.take_if(|_| mark.delay > MAX_REPLY_DELAY && !follows_request)
        {
            let _ = reply.send(Controls::check_command(&request.command, engine));
        }
        self.requests.push_command(now, mark, request);
    }

    fn capture_audio(&mut self, now: LocalTime) {
        let (engine, status) = (&mut self.stack.engine, self.devices.get_status());
        self.devices.read_blocks(now, |block| {
            engine.set_capture_delay(block.latency);
            self.requests.merge_block(block, |step| match step {
                Step::Capture(end_time, samples) => engine.capture(end_time, samples),
                Step::Execute(request) => self.controls.execute_request(engine, request, status),
            });
        });
        while let Some(request) = self.requests.pop_overdue(now, self.devices.source.get_mark(now))
        {
            self.controls.execute_request(engine, request, status);
        }
    }

    /// Returns how many more samples the engine or a queued command needs.
    fn get_missing_sample_count(&self) -> usize {
        self.requests.get_last().map_or(self.stack.engine.get_missing_sample_count(), |_| 1)
    }

    fn wait_for_input(&mut self) -> std::io::Result<()> {
        let (now, engine) = (self.context.clock.now(), &self.stack.engine);
        self.wake_planner.device_delay = self.devices.get_delay();
        self.wake_planner.record_nack_count(now, engine.get_counters().sent_nack_count);
        let plan = self.wake_planner.plan_wake_up(
            now,
            self.devices.get_deadline(),
            self.stack.poll_timeout(),
        );
        let capture_socket = self.devices.source.request_wake_up(self.get_missing_sample_count());
        let sockets = self.sockets.iter_descriptors().filter(|_| plan.wakes_for_datagram);
        let wakers = std::iter::once(&self.context.waker);
        Waker::wait_for_any(wakers, sockets.chain(capture_socket), plan.deadline - now)
    }

    fn send_datagrams(&mut self) {
        self.sockets.send_datagrams(&mut self.stack);
    }

    fn publish_events(&mut self, now: LocalTime) {
        let mut has_new_view = false;
        while let Some(event) = self.stack.engine.poll_event() {
            has_new_view |= matches!(event, Event::ViewApplied(_));
            let is_overridden = matches!(event, Event::TalkChannelChanged { .. })
                && self.controls.pending_channel.is_some();
            if !is_overridden
                && let Some(notice) =
                    self.controls.directory.convert_event(event, &self.stack.engine)
            {
                self.context.publish_notice(notice);
            }
        }
        if has_new_view {
            self.ready_deadline.get_or_insert(now + STANDBY_TIMEOUT);
            self.controls.select_pending_channel(&mut self.stack.engine, now);
            return self.publish_events(now);
        }
        if !self.has_been_ready
            && (self.stack.engine.is_ready()
                || self.ready_deadline.is_some_and(|deadline| deadline <= now))
        {
            self.has_been_ready = true;
            self.devices.source.mark_ready();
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
