//! The engine's public interface.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::access::AlertId;
use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Timed, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{TransportCommand, TransportEvent};
use quayvox_routing::{ChannelId, View};

use crate::{Counters, Event, HeadsetConfig, Status, TalkMode};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TalkError {
    #[error("no view is applied; wait for a relay connection")]
    NoView,
    #[error("the user is muted")]
    Muted,
    #[error("the user has no speak right on the selected channel")]
    NoSpeakRight,
    #[error("talk_mode is off")]
    Disabled,
}

pub struct Headset;

impl Headset {
    /// `seed` must differ at each start: the stream id comes from it.
    pub fn new(config: HeadsetConfig, seed: u64, now: LocalTime) -> Self {
        todo!()
    }
    /// Takes microphone samples (48 kHz mono, any count). `end_time` is when the block ended, so
    /// its first sample entered `samples.len()` sample periods earlier. With push-to-talk, calls
    /// may be omitted while `is_talking` is false.
    pub fn capture(&mut self, end_time: LocalTime, samples: &[f32]) {
        todo!()
    }
    /// Takes one already encoded 20 ms frame of the current burst, in place of `capture`.
    /// `is_last` ends the burst.
    pub fn capture_encoded(&mut self, end_time: LocalTime, payload: &[u8], is_last: bool) {
        todo!()
    }
    /// Fills `output` (any length), whose first sample leaves the mixer at `start_time`.
    pub fn render(&mut self, start_time: LocalTime, output: &mut [f32]) {
        todo!()
    }
    /// Blocks that end at or before the returned time may be skipped; all blocks, if it is `None`.
    /// It can change after any other call.
    pub fn get_next_render_time(&self) -> Option<LocalTime> {
        todo!()
    }
    /// Selects the channel of the next burst. The current burst keeps its own.
    pub fn select_channel(&mut self, channel: ChannelId) -> Result<(), TalkError> {
        todo!()
    }
    /// Starts a burst with the next captured sample, and returns its channel.
    pub fn press_talk(&mut self, now: LocalTime) -> Result<ChannelId, TalkError> {
        todo!()
    }
    /// Ends the burst at once. A partial frame and the codec's lookahead are padded and sent.
    pub fn release_talk(&mut self, now: LocalTime) {
        todo!()
    }
    pub fn set_talk_mode(&mut self, now: LocalTime, talk_mode: TalkMode) {
        todo!()
    }
    pub fn set_device_delay(&mut self, device_delay: Duration) {
        todo!()
    }
    pub fn raise_emergency(&mut self, now: LocalTime) {
        todo!()
    }
    /// Acknowledges an emergency alert for all of its recipients. Only a dispatcher may.
    pub fn acknowledge_alert(&mut self, now: LocalTime, alert: AlertId) {
        todo!()
    }
    /// Stops the current alarms, other than emergency alerts, from repeating.
    pub fn acknowledge_alarms(&mut self) {
        todo!()
    }
    /// Routes the microphone back to this user for 3 s, then emits `RadioCheckCompleted`.
    pub fn start_radio_check(&mut self, now: LocalTime) {
        todo!()
    }
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    pub fn is_talking(&self) -> bool {
        todo!()
    }
    /// Returns whether a view is applied and both relays (or the site's only one) are live, with
    /// synchronized clocks.
    pub fn is_ready(&self) -> bool {
        todo!()
    }
    pub fn get_view(&self) -> Option<&Arc<View>> {
        todo!()
    }
    pub fn get_status(&self, now: LocalTime) -> Status {
        todo!()
    }
    pub fn get_counters(&self) -> &Counters {
        todo!()
    }
}

impl Timed for Headset {
    fn handle_timeout(&mut self, now: LocalTime) {
        todo!()
    }
    fn poll_timeout(&self) -> Option<LocalTime> {
        todo!()
    }
}

impl MessageEndpoint for Headset {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        todo!()
    }
    fn poll_transport(&mut self) -> Option<TransportCommand> {
        todo!()
    }
}

impl DatagramEndpoint for Headset {
    fn handle_datagram(&mut self, now: LocalTime, source: SocketAddr, datagram: &mut [u8]) {
        todo!()
    }
    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        todo!()
    }
}
