//! One radio channel: frame exchanges, TXOPs and collisions. A receiver decodes neither of two
//! PPDUs that overlap at its antenna.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::RngExt;

use super::contention::{Backoff, Carrier};
use super::phy::{
    ACK_TIMEOUT_US, CARRIER_SENSE_US, CF_END_US, MAX_PPDU_US, PIFS_US, Rate, SIFS_US,
};
use super::queue::{Frame, FrameQueue};
use crate::network::link::{Direction, Link};
use crate::random::SeededRng;
use crate::scenario::{AccessCategory, AccessPointConfig, LinkConfig};
use crate::time::HarnessTime;

/// The access point's index among radios, and among carriers.
const ACCESS_POINT: usize = 0;
const WEAK_OUTAGE_PERCENT: f64 = 5.0;
const WEAK_OUTAGE_MS: f64 = 20.0;

/// One EDCA function. A radio has two consecutive nodes, for EF and for best effort, and the even
/// index of the first is also the radio's.
struct Node<T> {
    carrier_index: usize,
    /// Of both directions of a station's link.
    rate: Rate,
    /// Draws a weak station's outages.
    outages: Option<Box<Link>>,
    /// It always has a full A-MPDU to send.
    is_bulk: bool,
    queue: FrameQueue<T>,
    backoff: Backoff,
    /// Set from channel access until the node releases the channel.
    txop_end: Option<u64>,
    /// A PPDU of the current TXOP was acknowledged, so a failure does not end the TXOP.
    has_acknowledgement: bool,
}

#[derive(Clone, Copy)]
enum PpduKind {
    Data { receiver: usize, ack_us: u64 },
    Ack { receiver: usize },
    CfEnd,
}

struct Transmission {
    sender: usize,
    kind: PpduKind,
    /// The union of the group masks of the PPDUs that overlap this one.
    interference_mask: u64,
}

/// Simultaneous events run in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    EndPpdu { sender: usize },
    SenseCarrier { group_mask: u64, end: u64 },
    SendAck { sender: usize, receiver: usize, ack_us: u64 },
    AckTimeout { sender: usize },
    ContinueTxop { sender: usize },
}

fn get_radio(node_index: usize) -> usize {
    node_index & !1
}

pub struct Medium<T> {
    config: AccessPointConfig,
    nodes: Vec<Node<T>>,
    /// Of the access point, each hidden group, then the bulk station.
    carriers: Vec<Carrier>,
    /// The nodes with a frame, a TXOP or backoff slots. No event visits the others.
    contenders: Vec<usize>,
    transmissions: Vec<Transmission>,
    events: BinaryHeap<Reverse<(u64, Event)>>,
    /// The time and the node of the next channel access.
    next_access: Option<(u64, usize)>,
    busy_until: u64,
    /// PPDUs and the SIFS between them; not AIFS or backoff.
    pub busy_us: u64,
    rng: SeededRng,
}

impl<T> Medium<T> {
    pub fn new(config: AccessPointConfig, rng: SeededRng) -> Self {
        let masks =
            std::iter::once(u64::MAX).chain((0..config.hidden_groups).map(|group| 1 << group));
        let mut medium = Self {
            config,
            nodes: Vec::new(),
            carriers: masks
                .map(|group_mask| Carrier { group_mask, ..Carrier::default() })
                .collect(),
            contenders: Vec::new(),
            transmissions: Vec::new(),
            events: BinaryHeap::new(),
            next_access: None,
            busy_until: 0,
            busy_us: 0,
            rng,
        };
        medium.add_radio(ACCESS_POINT);
        medium
    }

    /// Returns the station's radio index. `outage_rng` makes its link weak.
    pub fn add_station(&mut self, group: usize, outage_rng: Option<SeededRng>) -> usize {
        let index = self.add_radio(1 + group);
        self.nodes[index].outages = outage_rng.map(|rng| Link::new(rng).into());
        index
    }

    /// Adds a saturated best-effort uplink in group 0, from `now` on.
    pub fn add_bulk_station(&mut self, now: u64) {
        self.carriers.push(Carrier { group_mask: 1, ..Carrier::default() });
        let index = self.add_radio(self.carriers.len() - 1) + 1;
        (self.nodes[index].is_bulk, self.nodes[index].backoff.requested_at) = (true, now);
        self.contenders.push(index);
        self.update_next_access();
    }

    /// Every event before `now` must have run.
    pub fn queue_frame(
        &mut self,
        now: u64,
        direction: Direction,
        is_best_effort: bool,
        frame: Frame<T>,
    ) {
        let radio = if direction == Direction::Uplink { frame.station } else { ACCESS_POINT };
        let has_two_queues = self.config.access_category != AccessCategory::BestEffort;
        let index = radio + usize::from(is_best_effort && has_two_queues);
        let node = &mut self.nodes[index];
        let was_empty = node.queue.is_empty();
        node.queue.push_frame(frame);
        if !was_empty {
            return;
        }
        node.backoff.requested_at = now;
        if node.backoff.slot_count == 0
            && now < self.carriers[node.carrier_index].get_busy_end(get_radio(index))
        {
            node.backoff.draw_slots(&mut self.rng);
        }
        if !self.contenders.contains(&index) {
            self.contenders.push(index);
        }
        self.update_next_access();
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        let event_at = self.events.peek().map(|Reverse((time, _))| *time);
        event_at.into_iter().chain(self.next_access.map(|(time, _)| time)).min()
    }

    /// Runs the event at `poll_timeout`, which is `now`, and appends what is received then.
    pub fn run_event(&mut self, now: u64, deliveries: &mut Vec<T>) {
        match self.events.peek() {
            Some(&Reverse((time, event))) if time == now => {
                self.events.pop();
                match event {
                    Event::EndPpdu { sender } => self.end_ppdu(now, sender, deliveries),
                    Event::SenseCarrier { group_mask, end } => {
                        self.sense_carrier(now, group_mask, end)
                    }
                    Event::SendAck { sender, receiver, ack_us } => {
                        return self.start_ppdu(now, sender, PpduKind::Ack { receiver }, ack_us);
                    }
                    Event::AckTimeout { sender } => self.complete_attempt(now, sender, false),
                    Event::ContinueTxop { sender } => self.continue_txop(now, sender),
                }
            }
            _ => {
                let (_, index) = self.next_access.expect("poll_timeout returned now");
                if self.try_send_data(now, index) {
                    let node = &mut self.nodes[index];
                    node.txop_end = Some(now + node.backoff.txop_limit_us);
                    self.resolve_internal_collision(now, index ^ 1);
                } else {
                    self.nodes[index].backoff.slot_count = 0;
                }
            }
        }
        self.update_next_access();
    }

    /// If both nodes of a radio reach the same slot, the best-effort one backs off as after a failure.
    fn resolve_internal_collision(&mut self, now: u64, index: usize) {
        let busy_end = self.get_carrier(index).get_busy_end(get_radio(index));
        let Node { queue, backoff, .. } = &mut self.nodes[index];
        if !queue.is_empty() && backoff.compute_access_time(busy_end) <= now {
            backoff.failed_at = now;
            backoff.double_window();
            backoff.draw_slots(&mut self.rng);
        }
    }

    fn add_radio(&mut self, carrier_index: usize) -> usize {
        let [min_mcs, max_mcs] = self.config.mcs;
        let rate = Rate::from_mcs(self.rng.random_range(min_mcs..=max_mcs));
        let categories = [self.config.access_category, AccessCategory::BestEffort];
        self.nodes.extend(categories.map(|category| Node {
            carrier_index,
            rate,
            outages: None,
            is_bulk: false,
            queue: FrameQueue::new(),
            backoff: Backoff::new(category),
            txop_end: None,
            has_acknowledgement: false,
        }));
        self.nodes.len() - 2
    }

    fn get_carrier(&self, node_index: usize) -> &Carrier {
        &self.carriers[self.nodes[node_index].carrier_index]
    }

    fn update_next_access(&mut self) {
        let accesses = self.contenders.iter().filter_map(|&index| {
            let node = &self.nodes[index];
            let is_waiting = node.txop_end.is_none()
                && self.nodes[index ^ 1].txop_end.is_none()
                && (node.is_bulk || !node.queue.is_empty());
            let get_busy_end = || self.get_carrier(index).get_busy_end(get_radio(index));
            is_waiting.then(|| (node.backoff.compute_access_time(get_busy_end()), index))
        });
        self.next_access = accesses.min();
    }

    fn schedule_event(&mut self, time: u64, event: Event) {
        self.events.push(Reverse((time, event)));
    }

    /// Sends the node's next PPDU, unless it has none or the exchange would outlast its TXOP.
    fn try_send_data(&mut self, now: u64, index: usize) -> bool {
        let node = &mut self.nodes[index];
        let station = if node.is_bulk { Some(index) } else { node.queue.find_next_station(now) };
        let Some(station) = station else { return false };
        let (rate, node) = (self.nodes[station].rate, &mut self.nodes[index]);
        let available_us = match (node.txop_end, node.backoff.txop_limit_us) {
            (Some(end), _) => end.saturating_sub(now),
            (None, 0) => MAX_PPDU_US,
            (None, limit_us) => limit_us,
        };
        let (data_us, is_aggregate) = if node.is_bulk {
            (rate.compute_bulk_ppdu_us(), true)
        } else {
            node.queue.select_frames(rate, self.config.ampdu.then_some(available_us))
        };
        let ack_us = rate.compute_ack_us(is_aggregate);
        if node.txop_end.is_some() && data_us + SIFS_US + ack_us > available_us {
            return false;
        }
        let receiver = if get_radio(index) == ACCESS_POINT { station } else { ACCESS_POINT };
        self.start_ppdu(now, index, PpduKind::Data { receiver, ack_us }, data_us);
        true
    }

    fn start_ppdu(&mut self, now: u64, sender: usize, kind: PpduKind, duration_us: u64) {
        let (group_mask, end) = (self.get_carrier(sender).group_mask, now + duration_us);
        let mut interference_mask = 0;
        for other in &mut self.transmissions {
            other.interference_mask |= group_mask;
            interference_mask |= self.carriers[self.nodes[other.sender].carrier_index].group_mask;
        }
        self.transmissions.push(Transmission { sender, kind, interference_mask });
        let counted_until = if now <= self.busy_until + SIFS_US { self.busy_until } else { now };
        self.busy_us += end.saturating_sub(counted_until);
        self.busy_until = self.busy_until.max(end);
        self.schedule_event(now + CARRIER_SENSE_US, Event::SenseCarrier { group_mask, end });
        self.schedule_event(end, Event::EndPpdu { sender });
    }

    fn sense_carrier(&mut self, now: u64, group_mask: u64, end: u64) {
        self.contenders.retain(|&index| {
            let node = &mut self.nodes[index];
            let carrier = &self.carriers[node.carrier_index];
            if carrier.group_mask & group_mask != 0 {
                node.backoff.subtract_idle_slots(now - 1, carrier.get_busy_end(get_radio(index)));
            }
            node.backoff.slot_count > 0
                || node.txop_end.is_some()
                || node.is_bulk
                || !node.queue.is_empty()
        });
        for carrier in
            self.carriers.iter_mut().filter(|carrier| carrier.group_mask & group_mask != 0)
        {
            carrier.idle_at = carrier.idle_at.max(end);
        }
    }

    fn end_ppdu(&mut self, now: u64, sender: usize, deliveries: &mut Vec<T>) {
        let index = self.transmissions.iter().position(|other| other.sender == sender);
        let transmission = self.transmissions.remove(index.expect("sender has a transmission"));
        self.update_reservations(now, &transmission);
        let is_decoded = |medium: &Self, receiver| {
            medium.get_carrier(receiver).group_mask & transmission.interference_mask == 0
        };
        match transmission.kind {
            PpduKind::Data { receiver, ack_us } => {
                if is_decoded(self, receiver)
                    && self.receive_data(now, sender, receiver, deliveries)
                {
                    let event = Event::SendAck { sender: receiver, receiver: sender, ack_us };
                    self.schedule_event(now + SIFS_US, event);
                } else {
                    self.schedule_event(now + ACK_TIMEOUT_US, Event::AckTimeout { sender });
                }
            }
            PpduKind::Ack { receiver } => {
                self.complete_attempt(now, receiver, is_decoded(self, receiver))
            }
            PpduKind::CfEnd => self.release_channel(sender),
        }
    }

    /// A PPDU reserves its whole TXOP at the stations that decode it, and a CF-End cancels that, so a
    /// hidden station misses the cancellation.
    fn update_reservations(&mut self, now: u64, transmission: &Transmission) {
        let Transmission { sender, kind, interference_mask } = *transmission;
        let (holder, exchange_end) = match kind {
            PpduKind::Data { ack_us, .. } => (sender, now + SIFS_US + ack_us),
            PpduKind::Ack { receiver } => (receiver, now),
            PpduKind::CfEnd => (sender, now),
        };
        let end = self.nodes[holder].txop_end.unwrap_or(now).max(exchange_end);
        let decoding_mask = self.get_carrier(sender).group_mask & !interference_mask;
        // The access point sends or receives each PPDU, so it never defers to a reservation. Headsets
        // that all hear each other defer only once the holder has been acknowledged.
        let skips_headsets =
            matches!(kind, PpduKind::Data { .. }) && self.config.hidden_groups == 1;
        let is_cancelled = matches!(kind, PpduKind::CfEnd);
        for carrier in &mut self.carriers[1 + usize::from(skips_headsets)..] {
            if carrier.group_mask & decoding_mask != 0 && (is_cancelled || end > carrier.nav_end) {
                (carrier.nav_end, carrier.nav_holder) =
                    (if is_cancelled { now } else { end }, get_radio(holder));
            }
        }
    }

    /// Returns whether `receiver` acknowledges a PPDU that did not collide.
    fn receive_data(
        &mut self,
        now: u64,
        sender: usize,
        receiver: usize,
        deliveries: &mut Vec<T>,
    ) -> bool {
        let station = if get_radio(sender) == ACCESS_POINT { receiver } else { get_radio(sender) };
        if let Some(outages) = &mut self.nodes[station].outages {
            let (loss_percent, loss_burst_ms) = (WEAK_OUTAGE_PERCENT, WEAK_OUTAGE_MS);
            let config = LinkConfig { loss_percent, loss_burst_ms, ..LinkConfig::default() };
            if outages.draw_loss(HarnessTime(now), &config) {
                return false;
            }
        }
        let draw_reception = || self.rng.random::<f64>() * 100.0 >= self.config.frame_error_percent;
        let node = &mut self.nodes[sender];
        node.is_bulk || node.queue.receive_selected(draw_reception, deliveries)
    }

    fn complete_attempt(&mut self, now: u64, sender: usize, is_acknowledged: bool) {
        let node = &mut self.nodes[sender];
        if node.queue.complete_attempt(is_acknowledged) || is_acknowledged {
            node.backoff.reset_window();
        } else {
            node.backoff.double_window();
        }
        if is_acknowledged {
            node.has_acknowledgement = true;
            return self.schedule_event(now + SIFS_US, Event::ContinueTxop { sender });
        }
        node.backoff.failed_at = now;
        let has_acknowledgement = node.has_acknowledgement;
        self.nodes[sender ^ 1].backoff.failed_at = now;
        if has_acknowledgement {
            self.schedule_event(now + PIFS_US, Event::ContinueTxop { sender });
        } else {
            self.release_channel(sender);
        }
    }

    /// Sends the holder's next PPDU, or else truncates the TXOP with a CF-End.
    fn continue_txop(&mut self, now: u64, sender: usize) {
        let node = &self.nodes[sender];
        let (txop_end, failed_at) =
            (node.txop_end.expect("sender holds a TXOP"), node.backoff.failed_at);
        if failed_at + PIFS_US == now && self.get_carrier(sender).idle_at > failed_at {
            self.release_channel(sender);
        } else if !self.try_send_data(now, sender) {
            if now + CF_END_US < txop_end {
                self.start_ppdu(now, sender, PpduKind::CfEnd, CF_END_US);
            } else {
                self.release_channel(sender);
            }
        }
    }

    fn release_channel(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        (node.txop_end, node.has_acknowledgement) = (None, false);
        node.backoff.draw_slots(&mut self.rng);
    }
}
