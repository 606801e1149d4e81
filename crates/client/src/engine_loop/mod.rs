//! The thread that drives the engine with datagrams, audio blocks, commands and timers.

mod devices;
mod requests;
mod socket;
mod wake_plan;

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::bail;
use crossbeam_channel::Receiver;
use quayvox_audio::EchoCanceller;
use quayvox_client_core::command_queue::{CommandQueue, Step};
use quayvox_client_core::{ClientCore, ClientSettings, Controls};
use quayvox_headset::TalkMode;
use quayvox_node::process::register_shutdown_flag;
use quayvox_node::{HttpsControlApi, Waker};
use quayvox_protocol::confinement::LoopConfinement;
use quayvox_protocol::machine::Timed;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Role, Topology};

use crate::command::Command;
use crate::context::{Context, Input};
use crate::network::links::open_links;
use crate::network::radio::spawn_radio_monitor;
use crate::notice::Notice;
use crate::options::Options;
use crate::sound::Endpoint;
use crate::synthesizer::Synthesizer;
use devices::Devices;
use requests::{Request, Responder};
use socket::ClientSockets;
use wake_plan::WakePlanner;

/// A command that applies later than this is answered at once, so that a caller who waits for the
/// reply can place its next command at the same position in the audio.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(15);
const MAX_RENDER_LATENESS: Duration = Duration::from_millis(1);

pub struct EngineLoop {
    context: Context,
    inputs: Receiver<Input>,
    core: ClientCore,
    sockets: ClientSockets,
    wake_planner: WakePlanner,
    devices: Devices,
    synthesizer: Synthesizer,
    responder: Responder,
    requests: CommandQueue<Request>,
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
        let mut settings = ClientSettings::load(credentials_path)?;
        if let Some(name) = &options.site {
            settings.select_site("--site", name)?;
        }
        let topology = settings.engine.topology.clone();
        for address in options.bind.iter().filter(|address| address.ip() != Ipv6Addr::UNSPECIFIED) {
            if !topology
                .iter_nodes(Role::Relay)
                .any(|relay| relay.address.is_ipv6() == address.is_ipv6())
            {
                bail!("--bind must have the IP version of the relays, got {address}");
            }
        }
        let sources = options.collect_link_sources()?;
        let relay =
            topology.iter_site_relays(settings.engine.site).next().map(|relay| relay.address);
        let sockets = open_links(&sources, get_wildcard_address(&topology), relay, context)?;
        spawn_radio_monitor(sources.clone(), context.clone())?;
        let devices = Devices::open(options, context)?;

        settings.talk_mode = options.talk;
        settings.channel = options.channel.clone();
        settings.state_path = options.state_file.clone().unwrap_or(settings.state_path);
        settings.control_api = Some(&HttpsControlApi);
        settings.engine.has_second_link = sources.len() == 2;
        settings.engine.plays_cues = !options.no_cues;
        settings.engine.has_gain_control = !options.no_gain_control;
        let (now, waker) = (context.clock.now(), context.waker.clone());
        let mut core = ClientCore::start(settings, now, move || waker.wake())?;
        if options.echo_cancellation {
            core.stack.engine.set_echo_filter(Box::<EchoCanceller>::default());
        }
        if options.lone_worker.is_some() {
            core.stack.engine.set_device_lone_worker_interval(now, options.lone_worker);
        }
        core.controls.announcer.set_language(options.get_language());
        // A wearer must hear the channel at the start. A file or a pipe gets only its changes.
        core.controls.announcer.omits_next_selection =
            !matches!(options.output, Endpoint::Device(_));
        Ok(Self {
            core,
            synthesizer: Synthesizer::spawn(options.synthesizer.clone(), context.clone())?,
            responder: Responder::new(context.clone()),
            context: context.clone(),
            inputs,
            sockets: ClientSockets::new(sockets, context.clock),
            wake_planner: WakePlanner::default(),
            devices,
            requests: CommandQueue::default(),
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
        self.execute_queued_requests();
        // An exit with an error is not planned, so the crew must get its alarm.
        if result.is_ok() {
            self.core.start_power_off(self.context.clock.now());
        } else {
            self.core.stack.engine.set_talk_mode(self.context.clock.now(), TalkMode::Off);
        }
        while result.is_ok()
            && !self.core.stack.engine.is_power_off_complete(self.context.clock.now())
        {
            result = self.run_iteration();
        }
        self.send_datagrams();
        self.core.stack.transport.close_all(self.context.clock.now());
        self.send_datagrams();
        self.core.flush_writes(self.context.clock.now());
        self.responder.send_replies(self.context.clock.now(), &self.core.stack.engine, true);
        self.context.announce_stop();
        result
    }

    fn run_iteration(&mut self) -> anyhow::Result<()> {
        let now = self.context.clock.now();
        let input = self.inputs.try_recv();
        if input.is_ok() || self.devices.source.is_read_due(now, self.get_missing_sample_count()) {
            self.capture_audio(now);
        }
        let is_idle = self.sockets.receive_datagrams(&mut self.core.stack)? && input.is_err();
        let now = self.context.clock.now();
        if now > self.devices.sink.get_deadline() + MAX_RENDER_LATENESS {
            // Gives the engine the time, so that it drops the frames that have expired meanwhile.
            self.core.stack.handle_timeout(now);
        }
        let talk_mode = self.core.stack.engine.get_talk_mode().into();
        self.devices.render_audio(now, talk_mode, &mut self.core.stack.engine);
        match input {
            Ok(Input::Command(command, reply)) => {
                self.handle_request(Request { command, received_at: now, reply });
            }
            Ok(Input::TalkButtons { are_lost }) => self.devices.are_talk_buttons_lost = are_lost,
            Ok(Input::LinkSocket(link, socket)) => {
                self.sockets.replace_socket(link, socket);
                self.core.handle_address_change(now);
            }
            Ok(Input::Radio(state)) => {
                self.core.stack.engine.set_power_save(now, state.has_power_save);
                self.core.stack.engine.set_access_point(state.access_point);
            }
            Ok(Input::Phrase(id, phrase)) => self.core.supply_phrase(id, phrase),
            // The signal that stops a pipeline also ends the reader of `--output -`.
            Ok(Input::Stop(Err(error)))
                if self.is_stopping.load(Ordering::Relaxed)
                    && error.downcast_ref().map(std::io::Error::kind)
                        == Some(std::io::ErrorKind::BrokenPipe) => {}
            Ok(Input::Stop(result)) => {
                result.map(|()| self.is_stopping.store(true, Ordering::Relaxed))?
            }
            Err(_) => {}
        }
        self.core.handle_timeout(now);
        self.core.exchange_writes(now);
        self.responder.send_replies(now, &self.core.stack.engine, false);
        self.send_datagrams();
        self.publish_events(now);
        if is_idle {
            self.wait_for_input()?;
        }
        Ok(())
    }

    /// Queues a talk command at its position in the audio, and executes any other at once.
    fn handle_request(&mut self, mut request: Request) {
        if request.command.locks_device(&self.core.stack.engine) {
            self.execute_queued_requests();
        }
        let (now, engine) = (request.received_at, &mut self.core.stack.engine);
        if request.command == Command::PressTalk {
            engine.record_activity(now);
        }
        self.is_stopping.fetch_or(request.command == Command::Quit, Ordering::Relaxed);
        let follows_request = match request.command {
            Command::GetStatus => self.requests.get_last().is_some_and(|last| last.reply.is_some()),
            _ => self
                .requests
                .iter_commands()
                .any(|queued| request.command.depends_on(&queued.command)),
        };
        if !request.command.affects_talk() && !follows_request {
            return self.responder.execute_request(
                &mut self.core.controls,
                engine,
                request,
                self.devices.get_status(),
            );
        }
        let mark = self.devices.source.get_mark(now);
        if let Some(reply) =
            request.reply.take_if(|_| mark.delay > MAX_REPLY_DELAY && !follows_request)
        {
            let _ = reply.send(Controls::check_command(&request.command, engine));
        }
        self.requests.push_command(now, mark, request);
    }

    /// Executes the queued commands without the audio that precedes them.
    fn execute_queued_requests(&mut self) {
        let (engine, status) = (&mut self.core.stack.engine, self.devices.get_status());
        while let Some(request) = self.requests.pop_command() {
            self.responder.execute_request(&mut self.core.controls, engine, request, status);
        }
    }

    fn capture_audio(&mut self, now: LocalTime) {
        let (engine, status) = (&mut self.core.stack.engine, self.devices.get_status());
        self.devices.read_blocks(now, |block| {
            engine.set_capture_delay(block.latency);
            self.requests.merge_block(block, |step| match step {
                Step::Capture(end_time, samples) => engine.capture(end_time, samples),
                Step::Execute(request) => {
                    self.responder.execute_request(&mut self.core.controls, engine, request, status)
                }
            });
        });
        while let Some(request) = self.requests.pop_overdue(now, self.devices.source.get_mark(now))
        {
            self.responder.execute_request(&mut self.core.controls, engine, request, status);
        }
    }

    /// Returns how many more samples the engine or a queued command needs.
    fn get_missing_sample_count(&self) -> usize {
        self.requests.get_last().map_or(self.core.stack.engine.get_missing_sample_count(), |_| 1)
    }

    fn wait_for_input(&mut self) -> std::io::Result<()> {
        let (now, engine) = (self.context.clock.now(), &self.core.stack.engine);
        self.wake_planner.device_delay = self.devices.get_delay();
        self.wake_planner.record_nack_count(now, engine.get_counters().sent_nack_count);
        let plan = self.wake_planner.plan_wake_up(
            now,
            self.devices.get_deadline(),
            self.core.stack.poll_timeout(),
        );
        let capture_socket = self.devices.source.request_wake_up(self.get_missing_sample_count());
        let sockets = self.sockets.iter_descriptors().filter(|_| plan.wakes_for_datagram);
        let wakers = std::iter::once(&self.context.waker);
        Waker::wait_for_any(wakers, sockets.chain(capture_socket), plan.deadline - now)
    }

    fn send_datagrams(&mut self) {
        self.sockets.send_datagrams(&mut self.core.stack);
    }

    fn publish_events(&mut self, now: LocalTime) {
        self.core.drain_notices(now, |notice| {
            match &notice {
                Notice::Ready => self.devices.source.mark_ready(),
                Notice::Announcement(next) => self.synthesizer.submit_announcement(next.clone()),
                _ => {}
            }
            self.context.publish_notice(notice);
        });
    }
}

fn get_wildcard_address(topology: &Topology) -> SocketAddr {
    if topology.iter_nodes(Role::Relay).any(|relay| relay.address.is_ipv6()) {
        (Ipv6Addr::UNSPECIFIED, 0).into()
    } else {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    }
}
