//! The real headset engine as a client, with a tap that shows each frame as it arrives.

use std::net::SocketAddr;

use quayvox_headset::Headset;
use quayvox_node::HeadsetStack;
use quayvox_node::quic::is_quic_datagram;
use quayvox_protocol::datagram::{FRAME_DURATION, Link, Record};
use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Timed, Transmit};
use quayvox_protocol::time::LocalTime;

use super::Participant;

const FRAME_SAMPLE_COUNT: usize = 960;

pub struct TappedHeadset {
    stack: HeadsetStack<Headset>,
    /// Spares each voice datagram the cache misses of the idle QUIC transport.
    transport_deadline: Option<LocalTime>,
    render_time: LocalTime,
}

impl TappedHeadset {
    pub fn new(stack: HeadsetStack<Headset>) -> Self {
        Self { stack, transport_deadline: None, render_time: LocalTime::default() }
    }

    fn count_rejected_datagrams(&self) -> u64 {
        let counters = self.stack.engine.get_counters();
        counters.malformed_datagram_count
            + counters.unauthenticated_datagram_count
            + counters.replayed_datagram_count
    }

    fn is_transport_due(&self, now: LocalTime) -> bool {
        self.transport_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Plays the blocks that have ended, which empties the jitter buffers with no timer.
    fn render_elapsed_blocks(&mut self, now: LocalTime) {
        while let Some(time) = self.stack.engine.get_next_render_time()
            && let start_time = time.max(self.render_time).max(now - 15 * FRAME_DURATION)
            && start_time + FRAME_DURATION <= now
        {
            self.stack.engine.render(start_time, &mut [0.0; FRAME_SAMPLE_COUNT]);
            self.render_time = start_time + FRAME_DURATION;
        }
        while self.stack.engine.poll_event().is_some() {}
    }
}

impl Participant for TappedHeadset {
    fn handle_datagram(
        &mut self,
        now: LocalTime,
        source: SocketAddr,
        datagram: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) {
        if is_quic_datagram(datagram) {
            self.transport_deadline = Some(now);
            return self.stack.handle_datagram(now, source, datagram);
        }
        let rejected_count = self.count_rejected_datagrams();
        self.stack.handle_datagram(now, source, datagram);
        if self.count_rejected_datagrams() == rejected_count {
            for record in Link::reread_records(datagram) {
                if let Ok(Record::Frame(frame)) = record {
                    deliver(frame.payload);
                }
            }
        }
        self.render_elapsed_blocks(now);
    }

    fn is_ready(&self) -> bool {
        self.stack.engine.is_ready()
    }

    fn count_played_frames(&self) -> u64 {
        self.stack.engine.get_counters().played_frame_count
    }

    fn capture_frame(&mut self, now: LocalTime, payload: &[u8]) {
        // The frames of a refused press count as undelivered.
        if self.stack.engine.is_talking()
            || self.stack.engine.press_talk(now - FRAME_DURATION).is_ok()
        {
            self.stack.engine.capture_encoded(now, payload, false);
        }
    }

    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        while let Some(command) = self.stack.engine.poll_transport() {
            self.stack.transport.handle_command(now, command);
            self.transport_deadline = Some(now);
        }
        if !self.is_transport_due(now) {
            return self.stack.engine.poll_transmit(now, buffer);
        }
        let transmit = self.stack.poll_transmit(now, buffer);
        if transmit.is_none() {
            self.transport_deadline = self.stack.transport.poll_timeout();
        }
        transmit
    }

    fn handle_timeout(&mut self, now: LocalTime) {
        if self.is_transport_due(now) {
            self.stack.transport.handle_timeout(now);
        }
        self.stack.engine.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.stack.engine.poll_timeout().into_iter().chain(self.transport_deadline).min()
    }
}
