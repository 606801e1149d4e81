//! The periodic report of playout and link quality to the primary relay.

use std::time::Duration;

use quayvox_protocol::access::{HeadsetMessage, ListenerStatistics};
use quayvox_protocol::datagram::{LinkIndex, PeerTime};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use crate::Headset;
use crate::connection::send_message;

pub(crate) const STATISTICS_INTERVAL: Duration = Duration::from_secs(10);
/// Reports leave at multiples of this on the relay's clock, so that one wake-up handles many. A
/// power of two, because clock offsets wrap. See `journal/relay-batching.md`.
const SLOT_MICROS: u64 = 1 << 18;
const MAX_SLOT_OFFSET_MICROS: u64 = 20_000;
/// Without a limit, the worst links would never be shown as poor.
const MAX_DEFERRAL_COUNT: u32 = 10;

impl Headset {
    pub(crate) fn send_due_statistics(&mut self, now: LocalTime) {
        if now < self.next_statistics_at {
            return;
        }
        // The transport would retransmit the report into a cell that may have collapsed.
        if !self.connections.is_responsive() && self.statistics_deferral_count < MAX_DEFERRAL_COUNT
        {
            self.statistics_deferral_count += 1;
            self.next_statistics_at = now + STATISTICS_INTERVAL / 10;
            return;
        }
        let slot_offset = (self.connections.get_primary())
            .and_then(|primary| primary.link.clock.convert_to_local(now, PeerTime(0)))
            .map_or(0, |origin| now.as_micros().wrapping_sub(origin.as_micros()) % SLOT_MICROS);
        if slot_offset > MAX_SLOT_OFFSET_MICROS {
            // Reports that left at the same instant would collide.
            let jitter = self.rng.random_range(0..MAX_SLOT_OFFSET_MICROS * 3 / 4);
            self.next_statistics_at =
                now + Duration::from_micros(SLOT_MICROS - slot_offset + jitter);
        } else {
            self.next_statistics_at =
                now + STATISTICS_INTERVAL - Duration::from_micros(SLOT_MICROS / 2);
            self.statistics_deferral_count = 0;
            self.send_statistics(now);
        }
    }

    fn send_statistics(&mut self, now: LocalTime) {
        let Some(connection) = self.connections.get_primary().map(|primary| primary.connection)
        else {
            return;
        };
        let current = self.outputs.counters;
        let previous = std::mem::replace(&mut self.reported_counters, current);
        let link = self.connections.get_link_quality();
        let [contended_percent, congested_percent] =
            self.connections.link.controller.take_congestion_percents();
        let played_frame_count = current.played_frame_count - previous.played_frame_count;
        let total_delay_micros = current.total_delay_micros - previous.total_delay_micros;
        let statistics = ListenerStatistics {
            played_frame_count: played_frame_count as u32,
            concealed_frame_count: (current.concealed_frame_count - previous.concealed_frame_count)
                as u32,
            overdue_frame_count: (current.overdue_frame_count - previous.overdue_frame_count)
                as u32,
            mean_delay_micros: (total_delay_micros / played_frame_count.max(1)) as u32,
            round_trip_micros: link.round_trip.unwrap_or_default().as_micros() as u32,
            uplink_loss_percent: link.uplink_loss_percent,
            downlink_loss_percent: link.downlink_loss_percent,
            missed_frame_count: Some(
                (current.missed_frame_count - previous.missed_frame_count) as u32,
            ),
            contended_percent,
            congested_percent,
            access_point: self
                .access_point
                .filter(|_| self.connections.get_active_link() == LinkIndex::First),
            has_power_save: self.connections.get_first_link().has_power_save,
            is_first_link_lost: self.connections.get_lost_link() == Some(LinkIndex::First),
            is_second_link_lost: self.connections.get_lost_link() == Some(LinkIndex::Second),
            device_delay_micros: self.config.min_deadline.is_zero().then(|| {
                (self.uplink.get_input_delay() + self.listener.get_output_delay()).as_micros()
                    as u32
            }),
        };
        send_message(connection, HeadsetMessage::Statistics(statistics), &mut self.outputs);
        if self.connections.is_responsive() {
            let crate::outputs::Outputs { receipts, commands, .. } = &mut self.outputs;
            receipts.send_with_statistics(now, connection, &mut self.store, commands);
        }
        if self.connections.is_responsive() && self.link_monitor.start_probe(now) {
            send_message(connection, HeadsetMessage::Probe(()), &mut self.outputs);
        }
    }
}
