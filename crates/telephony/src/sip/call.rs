//! A call as the audio thread sees it: its state, and its audio in both directions.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quayvox_protocol::time::LocalTime;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::MediaPlan;
use super::media_ports::MediaPorts;
use crate::{Codec, MediaError, ReceiverCounters, RtpReceiver, RtpSender, SourceFilter};

const LIVENESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallState {
    Ringing,
    Connected,
    /// The peer has put the call on hold. Its music does not play.
    Held,
    Ended(EndReason),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndReason {
    #[error("the telephone hung up")]
    RemoteHangUp,
    #[error("the bridge hung up")]
    LocalHangUp,
    #[error("the call was not answered")]
    NoAnswer,
    #[error("the PBX answered {0}")]
    Refused(String),
    #[error("the telephone's RTP stopped")]
    RtpTimeout,
    #[error("the session was not refreshed")]
    SessionExpired,
    #[error("the call failed: {0}")]
    Failed(String),
}

/// Why an incoming call is not answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    /// 404.
    UnknownExtension,
    /// 486.
    Busy,
    /// 480.
    NoAnswer,
    /// 503, on which a PBX tries another bridge.
    Unavailable,
}

pub(super) enum Command {
    Answer,
    Reject(Rejection),
}

pub(super) enum Update {
    Media(Box<MediaPlan>),
    Digit(char),
    Ended(EndReason),
}

/// The signalling task's end of a call. Closed `commands` mean that the bridge has hung up.
pub(super) struct CallLink {
    pub commands: UnboundedReceiver<Command>,
    updates: UnboundedSender<Update>,
}

impl CallLink {
    pub fn send_update(&self, update: Update) {
        let _ = self.updates.send(update);
    }
}

struct Stream {
    plan: MediaPlan,
    receiver: RtpReceiver,
    sender: RtpSender,
    /// The latest renegotiation or RTCP report.
    last_activity_time: LocalTime,
    next_check_time: LocalTime,
}

/// Dropping it hangs up.
pub struct Call {
    state: CallState,
    /// `None` once the call has ended.
    commands: Option<UnboundedSender<Command>>,
    updates: UnboundedReceiver<Update>,
    ports: MediaPorts,
    peer: IpAddr,
    rtp_timeout: Duration,
    stream: Option<Box<Stream>>,
    signalled_digits: VecDeque<char>,
}

impl Call {
    pub(super) fn new(ports: MediaPorts, peer: IpAddr, rtp_timeout: Duration) -> (Self, CallLink) {
        let (command_sender, commands) = unbounded_channel();
        let (update_sender, updates) = unbounded_channel();
        let call = Self {
            state: CallState::Ringing,
            commands: Some(command_sender),
            updates,
            ports,
            peer,
            rtp_timeout,
            stream: None,
            signalled_digits: VecDeque::new(),
        };
        (call, CallLink { commands, updates: update_sender })
    }

    /// Returns the state at the latest `receive_packets`.
    pub fn get_state(&self) -> &CallState {
        &self.state
    }

    /// Answers an incoming call that rings. Otherwise it has no effect.
    pub fn answer(&self) {
        self.commands.iter().for_each(|commands| drop(commands.send(Command::Answer)));
    }

    /// Rejects an incoming call that rings, and hangs up any other.
    pub fn reject(self, rejection: Rejection) {
        self.commands.iter().for_each(|commands| drop(commands.send(Command::Reject(rejection))));
    }

    /// Applies signalling, and reads the socket. Call it before each block, with the current time.
    pub fn receive_packets(&mut self, now: LocalTime) {
        while self.commands.is_some() {
            match self.updates.try_recv() {
                Ok(Update::Media(plan)) => {
                    if let Err(error) = self.apply_plan(now, *plan) {
                        self.end_call(EndReason::Failed(error.to_string()));
                    }
                }
                Ok(Update::Digit(digit)) => self.signalled_digits.push_back(digit),
                Ok(Update::Ended(reason)) => self.end_call(reason),
                Err(tokio::sync::mpsc::error::TryRecvError::Empty) => break,
                Err(_) => self.end_call(EndReason::Failed("its signalling stopped".into())),
            }
        }
        let Some(stream) = self.stream.as_mut().filter(|_| self.commands.is_some()) else { return };
        self.ports.rtp.receive_packets(now, &mut stream.receiver);
        if now < stream.next_check_time {
            return;
        }
        stream.next_check_time = now + LIVENESS_CHECK_INTERVAL;
        let expects_rtp = stream.plan.is_sending && stream.plan.is_receiving;
        if self.ports.receive_reports(stream.get_destination().ip()) || !expects_rtp {
            stream.last_activity_time = now;
        }
        let last_packet_time = stream.receiver.get_last_packet_time().unwrap_or_default();
        if now - stream.last_activity_time.max(last_packet_time) > self.rtp_timeout {
            self.end_call(EndReason::RtpTimeout);
        }
    }

    fn end_call(&mut self, reason: EndReason) {
        (self.state, self.commands) = (CallState::Ended(reason), None);
    }

    fn apply_plan(&mut self, now: LocalTime, plan: MediaPlan) -> Result<(), MediaError> {
        let filter = SourceFilter::Call { signalled: plan.remote_address, peer: self.peer };
        let (receive_key, send_key) = (plan.receive_key.as_ref(), plan.send_key.as_ref());
        self.state = if plan.is_sending { CallState::Connected } else { CallState::Held };
        if let Some(stream) = &mut self.stream {
            stream.receiver.reconfigure(plan.receive_format, filter, receive_key)?;
            stream.sender.reconfigure(plan.send_format, send_key)?;
            if stream.plan != plan {
                (stream.plan, stream.last_activity_time) = (plan, now);
            }
        } else {
            self.stream = Some(Box::new(Stream {
                receiver: RtpReceiver::new(plan.receive_format, filter, receive_key)?,
                sender: RtpSender::new(plan.send_format, rand::random(), send_key)?,
                plan,
                last_activity_time: now,
                next_check_time: now,
            }));
        }
        Ok(())
    }

    /// Like [`RtpReceiver::read_samples`]. It is silence unless the call is connected.
    pub fn read_samples(&mut self, now: LocalTime, output: &mut [f32]) -> bool {
        let is_playing = self.stream.as_mut().is_some_and(|stream| {
            stream.receiver.read_samples(now, output) && stream.plan.is_receiving
        }) && self.state == CallState::Connected;
        if !is_playing {
            output.fill(0.0);
        }
        is_playing
    }

    pub fn write_samples(&mut self, samples: &[f32]) {
        let Some(stream) = &mut self.stream else { return };
        if self.state != CallState::Connected {
            return stream.sender.skip_samples(samples.len());
        }
        let destination = stream.get_destination();
        // A packet that cannot be sent is lost, as on the network.
        (stream.sender)
            .write_samples(samples, |packet| drop(self.ports.rtp.send_packet(destination, packet)));
    }

    /// Advances the RTP timestamp over samples that the thread was too late to send.
    pub fn skip_samples(&mut self, sample_count: usize) {
        self.stream.iter_mut().for_each(|stream| stream.sender.skip_samples(sample_count));
    }

    /// Returns the next DTMF digit, from an RTP event or an INFO request.
    pub fn poll_digit(&mut self) -> Option<char> {
        self.signalled_digits.pop_front().or_else(|| self.stream.as_mut()?.receiver.poll_digit())
    }

    pub fn get_codec(&self) -> Option<Codec> {
        self.stream.as_ref().map(|stream| stream.plan.send_format.codec)
    }

    pub fn is_encrypted(&self) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.plan.send_key.is_some())
    }

    pub fn get_counters(&self) -> ReceiverCounters {
        self.stream.as_ref().map(|stream| stream.receiver.get_counters()).unwrap_or_default()
    }
}

impl Stream {
    fn get_destination(&self) -> SocketAddr {
        self.receiver.get_source().unwrap_or(self.plan.remote_address)
    }
}
