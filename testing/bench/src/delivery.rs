//! Self-describing frame payloads, and the check of each delivery.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::{Buf, BufMut};
use hdrhistogram::Histogram;
use quayvox_protocol::datagram::FRAME_DURATION;
use quayvox_protocol::time::LocalTime;
use rustc_hash::FxHashMap;

use crate::workload::{Channel, Class};

/// The size of a 20 ms frame at 24 kbit/s.
pub const PAYLOAD_SIZE: usize = 60;
const FIELDS_SIZE: usize = 20;

pub struct Payload {
    talker_index: usize,
    scheduled_time: LocalTime,
    send_time: SystemTime,
}

impl Payload {
    /// Returns three copies of the fields, with the time of the call as `send_time`.
    pub fn encode(talker_index: usize, scheduled_time: LocalTime) -> [u8; PAYLOAD_SIZE] {
        let send_nanos = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let mut bytes = [0; PAYLOAD_SIZE];
        for mut copy in bytes.chunks_mut(FIELDS_SIZE) {
            copy.put_u32(talker_index as u32);
            copy.put_u64(scheduled_time.as_micros());
            copy.put_u64(send_nanos);
        }
        bytes
    }

    fn decode(mut bytes: &[u8]) -> Option<Self> {
        (bytes.len() == PAYLOAD_SIZE && bytes.starts_with(&bytes[FIELDS_SIZE..])).then(|| Self {
            talker_index: bytes.get_u32() as usize,
            scheduled_time: LocalTime::from_micros(bytes.get_u64()),
            send_time: SystemTime::UNIX_EPOCH + Duration::from_nanos(bytes.get_u64()),
        })
    }
}

pub fn create_histogram() -> Histogram<u64> {
    Histogram::new(2).expect("2 significant digits are supported")
}

/// The deliveries of one run.
#[derive(Default)]
pub struct Deliveries {
    /// Microseconds from the talker's send call to the listener's kernel, for each distinct pair.
    pub delays: BTreeMap<Class, Histogram<u64>>,
    /// The delay to the last listener of each dispatch frame, by talker and scheduled time.
    pub fan_out_delays: FxHashMap<(usize, LocalTime), u64>,
    pub duplicate_count: u64,
    /// Payloads that were altered, or that reached a client that must not hear them.
    pub wrong_count: u64,
    /// Datagrams of any kind that clients received in the measurement window.
    pub datagram_count: u64,
    /// Likewise, those that clients sent.
    pub uplink_count: u64,
    /// Bitmaps of received frames, by listener, talker and frame index / 64.
    received_frames: FxHashMap<[u32; 3], u64>,
}

impl Deliveries {
    pub fn record_payload(
        &mut self,
        window: &Range<LocalTime>,
        (listener_index, channel): (usize, &Channel),
        arrival_time: SystemTime,
        bytes: &[u8],
    ) {
        let is_routed = |payload: &Payload| {
            payload.talker_index != listener_index
                && channel.members.contains(&payload.talker_index)
        };
        let Some(Payload { talker_index, scheduled_time, send_time }) =
            Payload::decode(bytes).filter(is_routed)
        else {
            return self.wrong_count += 1;
        };
        if !window.contains(&scheduled_time) {
            return;
        }
        let frame_index =
            ((scheduled_time - window.start).as_micros() / FRAME_DURATION.as_micros()) as u32;
        let key = [listener_index as u32, talker_index as u32, frame_index / 64];
        let (bitmap, bit) = (self.received_frames.entry(key).or_default(), 1 << (frame_index % 64));
        if *bitmap & bit != 0 {
            return self.duplicate_count += 1;
        }
        *bitmap |= bit;
        let delay = arrival_time.duration_since(send_time).unwrap_or_default().as_micros() as u64;
        *self.delays.entry(channel.class).or_insert_with(create_histogram) += delay;
        if channel.class == Class::Dispatch {
            self.record_fan_out_delay((talker_index, scheduled_time), delay);
        }
    }

    /// Adds the deliveries to a disjoint set of listeners.
    pub fn merge(&mut self, other: Self) {
        for (class, delays) in other.delays {
            *self.delays.entry(class).or_insert_with(create_histogram) += delays;
        }
        for (frame, delay) in other.fan_out_delays {
            self.record_fan_out_delay(frame, delay);
        }
        self.duplicate_count += other.duplicate_count;
        self.uplink_count += other.uplink_count;
        self.wrong_count += other.wrong_count;
        self.datagram_count += other.datagram_count;
    }

    fn record_fan_out_delay(&mut self, frame: (usize, LocalTime), delay: u64) {
        let max_delay = self.fan_out_delays.entry(frame).or_default();
        *max_delay = delay.max(*max_delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_each_pair_once_and_detects_wrong_deliveries() {
        let window = LocalTime::MIN_START..LocalTime::MIN_START + Duration::from_secs(1);
        let channel = Channel { members: 0..3, class: Class::Team };
        let valid = Payload::encode(1, window.start);
        let mut altered = valid;
        altered[59] ^= 1;
        let [echo, unrouted] = [0, 3].map(|talker| Payload::encode(talker, window.start));
        let mut deliveries = Deliveries::default();
        for payload in [valid, valid, altered, echo, unrouted, Payload::encode(1, window.end)] {
            deliveries.record_payload(&window, (0, &channel), SystemTime::now(), &payload);
        }
        let delivered_count = deliveries.delays[&Class::Team].len();
        assert_eq!(
            (delivered_count, deliveries.duplicate_count, deliveries.wrong_count),
            (1, 1, 3)
        );
    }
}
