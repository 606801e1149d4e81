//! The real headset engine as a client, with a tap that shows each frame as it arrives.

use std::net::SocketAddr;

use quayvox_headset::Headset;
use quayvox_node::HeadsetStack;
use quayvox_node::udp::is_quic_datagram;
use quayvox_protocol::datagram::{FRAME_DURATION, Link, Record, SessionAddress};
use quayvox_protocol::machine::{DatagramEndpoint, MessageEndpoint, Timed, Transmit};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::TransportEvent;

use crate::fleet::Participant;

const FRAME_SAMPLE_COUNT: usize = 960;

pub struct TappedHeadset {
    stack: HeadsetStack<Headset>,
    /// A second receiver for each connection, newest last. It never sends.
    taps: Vec<(SocketAddr, Link)>,
    datagram_copy: Vec<u8>,
    render_time: LocalTime,
}

impl TappedHeadset {
    pub fn new(stack: HeadsetStack<Headset>) -> Self {
        Self {
            stack,
            taps: Vec::new(),
            datagram_copy: Vec::new(),
            render_time: LocalTime::default(),
        }
    }

    fn tap_frames(
        &mut self,
        now: LocalTime,
        source: SocketAddr,
        datagram: &[u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) {
        for (_, link) in self.taps.iter_mut().rev().filter(|(address, _)| *address == source) {
            datagram.clone_into(&mut self.datagram_copy);
            let Ok(opened) = link.open(now, &mut self.datagram_copy) else { continue };
            for record in opened.records {
                if let Ok(Record::Frame(frame)) = record {
                    deliver(frame.payload);
                }
            }
            return;
        }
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
            self.stack.transport.handle_datagram(now, source, datagram);
            while let Some(event) = self.stack.transport.poll_event() {
                if let TransportEvent::Connected { address, keys, .. } = &event {
                    self.taps.push((*address, Link::new(keys, SessionAddress::default())));
                }
                self.stack.engine.handle_transport(now, event);
            }
        } else {
            self.tap_frames(now, source, datagram, deliver);
            self.stack.engine.handle_datagram(now, source, datagram);
            self.render_elapsed_blocks(now);
        }
    }

    fn is_ready(&self) -> bool {
        self.stack.engine.is_ready()
    }

    fn capture_frame(&mut self, now: LocalTime, payload: &[u8], is_last: bool) {
        // The frames of a refused press count as undelivered.
        if self.stack.engine.is_talking()
            || self.stack.engine.press_talk(now - FRAME_DURATION).is_ok()
        {
            self.stack.engine.capture_encoded(now, payload, is_last);
        }
    }

    fn poll_transmit(&mut self, now: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        self.stack.poll_transmit(now, buffer)
    }

    fn handle_timeout(&mut self, now: LocalTime) {
        self.stack.handle_timeout(now);
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.stack.poll_timeout()
    }
}
