//! Paces the messages of `TransportCommand::SendBulk` and `SendBackground`, for the real and the
//! simulated transport.
//! The rate falls at a shorter queue than speech reacts to, so a transfer gets what speech leaves.
//! Rates are in bytes per second. See `journal/bulk-transfers.md`.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::datagram::estimator::JitterEstimator;
use crate::time::LocalTime;

/// A message up to this size is not paced, unless it is ordered behind a larger one.
pub const MAX_UNPACED_SIZE: usize = 4 << 10;
/// Small messages count for this fraction of their size, so that their backlog drains at any rate.
const SMALL_MESSAGE_WEIGHT: f64 = 0.25;
/// The share that a transfer keeps on a full line: 48 kbit/s.
const MIN_RATE: f64 = 6000.0;
const MAX_RATE: f64 = 1e9;
/// The bytes of the first round trip.
const INITIAL_WINDOW: f64 = 2300.0;
const MIN_FRAGMENT_SIZE: f64 = 550.0;
/// Fills one QUIC packet.
const PACKET_FRAGMENT_SIZE: f64 = 1140.0;
/// Credit accumulates for at most this long, which covers a late timer.
const MAX_BURST_DURATION: Duration = Duration::from_millis(10);
/// The rate grows by a factor of e in this many round trips: in slow start, and after a reduction.
const GROWTH_ROUND_TRIPS: [f64; 2] = [2.0, 18.0];
/// Slow start resumes after this many round trips with no reduction.
const RECOVERY_ROUND_TRIPS: u32 = 40;
const MIN_ROUND_TRIP: Duration = Duration::from_millis(3);
const REDUCTION_FACTOR: f64 = 0.8;
/// The base round trip is that of a small packet. On a slow line with no queue, a full packet's
/// serialization and its delayed acknowledgement add up to this.
const MIN_DELAY_ALLOWANCE: Duration = Duration::from_millis(14);
/// The base round trip is the minimum over one or two such windows.
const BASE_WINDOW: Duration = Duration::from_secs(5);
/// After this long with nothing released, the line may have changed, and the rate starts again.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);
/// The time constant of the loss ratio, in packets.
const LOSS_WINDOW: f64 = 64.0;
/// The loss that shows a queue too short to delay. Above `REORDERING_RATE`, QUIC also reports
/// packets as lost that jitter has only reordered, so the second value applies.
const MAX_LOSS_RATIOS: [f64; 2] = [0.08, 0.5];
const REORDERING_RATE: f64 = 2.5e5;

/// The `TransportCommand` that sends a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageClass {
    Immediate,
    Bulk,
    Background,
}

/// What the transport appends to its stream next.
#[derive(Debug, PartialEq, Eq)]
pub enum TransferPiece {
    Message(Bytes),
    /// Other messages may be sent between two fragments.
    Fragment {
        data: Bytes,
        is_last: bool,
    },
}

#[derive(Default)]
struct RateController {
    rate: f64,
    /// `None` during slow start.
    reduced_at: Option<LocalTime>,
    /// The `delivered_share` of the latest reduction.
    reduced_share: f64,
    jitter: JitterEstimator,
    /// The latest acknowledgement that met no queue.
    timely_at: LocalTime,
    /// Of the current and the previous window.
    least_round_trips: Option<[Duration; 2]>,
    window_started_at: LocalTime,
    loss_ratio: f64,
}

impl RateController {
    fn get_base_round_trip(&self) -> Duration {
        let [current, previous] = self.least_round_trips.unwrap_or([MAX_BURST_DURATION * 4; 2]);
        current.min(previous).max(MIN_ROUND_TRIP)
    }

    fn restart_rate(&mut self) {
        self.rate = (INITIAL_WINDOW / self.get_base_round_trip().as_secs_f64()).max(MIN_RATE);
        (self.reduced_at, self.loss_ratio) = (None, 0.0);
    }

    fn reduce_rate(&mut self, now: LocalTime, sent_at: LocalTime, delivered_share: f64) {
        // After a reduction, a queue gets two more round trips to drain, unless it has grown.
        let drain_duration =
            if delivered_share < self.reduced_share { Duration::ZERO } else { (now - sent_at) * 2 };
        if self.reduced_at.is_none_or(|time| sent_at > time + drain_duration) {
            let step_count = if self.reduced_at.is_none() { 3 } else { 1 };
            self.rate =
                (self.rate * delivered_share * REDUCTION_FACTOR.powi(step_count)).max(MIN_RATE);
            (self.reduced_at, self.reduced_share) = (Some(now), delivered_share);
        }
    }

    /// `paced_size` is the part of the acknowledged packet that the rate had held back.
    fn record_round_trip(&mut self, now: LocalTime, sent_at: LocalTime, paced_size: usize) {
        let round_trip = now - sent_at;
        let [current, previous] = self.least_round_trips.unwrap_or([round_trip; 2]);
        self.least_round_trips = Some(if now - self.window_started_at < BASE_WINDOW {
            [current.min(round_trip), previous]
        } else {
            self.window_started_at = now;
            [round_trip, current]
        });
        self.loss_ratio -= self.loss_ratio / LOSS_WINDOW;
        let recent = self.jitter.record_delay(round_trip).into_iter().fold(round_trip, Ord::min);
        let base = self.get_base_round_trip();
        let allowance = self.jitter.get_allowance().max(MIN_DELAY_ALLOWANCE);
        if round_trip <= base + allowance {
            self.timely_at = now;
            self.reduced_at.take_if(|time| {
                now - *time > base * RECOVERY_ROUND_TRIPS
                    && paced_size > 0
                    && self.rate > MIN_RATE * 4.0
            });
            if self.reduced_at.is_none_or(|time| sent_at > time) {
                let seconds =
                    base.as_secs_f64() * GROWTH_ROUND_TRIPS[usize::from(self.reduced_at.is_some())];
                self.rate = (self.rate + paced_size as f64 / seconds).min(MAX_RATE);
            }
        } else if recent > base + allowance && now - self.timely_at >= MAX_BURST_DURATION {
            // The ratio alone would only stop the queue's growth. Its square also drains the queue.
            self.reduce_rate(now, sent_at, (base + allowance).div_duration_f64(recent).powi(2));
        }
    }
}

/// The bulk messages of one direction of one connection.
#[derive(Default)]
pub struct TransferQueue {
    messages: VecDeque<Bytes>,
    /// They wait until `messages` is empty.
    background_messages: VecDeque<Bytes>,
    queued_size: usize,
    /// Fragments of the first message have been released.
    is_fragmenting: bool,
    controller: RateController,
    unacknowledged_size: usize,
    released_at: LocalTime,
    /// When the rate has covered all that was released.
    paid_at: LocalTime,
    /// The window, and not the rate, has limited the latest release.
    is_window_limited: bool,
}

impl TransferQueue {
    /// Returns `message` if the transport sends it at once.
    pub fn push_message(&mut self, message: Bytes, class: MessageClass) -> Option<Bytes> {
        let is_unpaced = self.messages.is_empty() && message.len() <= MAX_UNPACED_SIZE;
        let queue = match class {
            MessageClass::Background => &mut self.background_messages,
            MessageClass::Bulk if !is_unpaced => &mut self.messages,
            MessageClass::Bulk | MessageClass::Immediate => return Some(message),
        };
        self.queued_size += message.len();
        queue.push_back(message);
        None
    }

    fn has_messages(&self) -> bool {
        !self.messages.is_empty() || !self.background_messages.is_empty()
    }

    pub fn get_queued_size(&self) -> usize {
        self.queued_size
    }

    /// Call it for each acknowledged packet of the connection.
    pub fn record_acknowledgement(&mut self, now: LocalTime, sent_at: LocalTime, size: usize) {
        self.unacknowledged_size = self.unacknowledged_size.saturating_sub(size);
        let is_paced = self.has_messages() && !self.is_window_limited;
        self.controller.record_round_trip(now, sent_at, if is_paced { size } else { 0 });
    }

    pub fn record_loss(&mut self, now: LocalTime, sent_at: LocalTime, packet_count: u32) {
        let controller = &mut self.controller;
        let decay = (1.0 - LOSS_WINDOW.recip()).powf(packet_count.into());
        controller.loss_ratio = 1.0 - (1.0 - controller.loss_ratio) * decay;
        if controller.loss_ratio > MAX_LOSS_RATIOS[usize::from(controller.rate > REORDERING_RATE)] {
            controller.reduce_rate(now, sent_at, REDUCTION_FACTOR);
        }
    }

    /// Bounds what a later message of `TransportCommand::Send` waits for.
    fn is_window_full(&self) -> bool {
        let duration = self.controller.get_base_round_trip() + MAX_BURST_DURATION * 2;
        self.unacknowledged_size as f64
            >= self.controller.rate * duration.as_secs_f64() + PACKET_FRAGMENT_SIZE
    }

    /// Returns when to call `poll_piece`. Call it after each acknowledgement too.
    pub fn poll_timeout(&self) -> Option<LocalTime> {
        let deadline =
            if self.is_window_full() { self.released_at + RESTART_TIMEOUT } else { self.paid_at };
        self.has_messages().then_some(deadline)
    }

    pub fn poll_piece(&mut self, now: LocalTime) -> Option<TransferPiece> {
        if now < self.poll_timeout()? {
            self.is_window_limited = now >= self.paid_at;
            return None;
        }
        if now - std::mem::replace(&mut self.released_at, now) >= RESTART_TIMEOUT {
            self.controller.restart_rate();
            self.unacknowledged_size = 0;
        }
        self.paid_at = self.paid_at.max(now - MAX_BURST_DURATION);
        let rate = self.controller.rate;
        let (piece, size, weight) = if self.messages.is_empty() {
            let size = self.background_messages.front()?.len();
            (TransferPiece::Message(self.background_messages.pop_front()?), size, 1.0)
        } else if !self.is_fragmenting && self.messages[0].len() <= MAX_UNPACED_SIZE {
            let size = self.messages[0].len();
            (TransferPiece::Message(self.messages.pop_front()?), size, SMALL_MESSAGE_WEIGHT)
        } else {
            let message = &mut self.messages[0];
            let min_size = (rate * MAX_BURST_DURATION.as_secs_f64() * 2.0)
                .clamp(MIN_FRAGMENT_SIZE, PACKET_FRAGMENT_SIZE);
            let size =
                message.len().min(min_size.max(rate * (now - self.paid_at).as_secs_f64()) as usize);
            let data = message.split_to(size);
            let is_last = self.messages.pop_front_if(|message| message.is_empty()).is_some();
            self.is_fragmenting = !is_last;
            (TransferPiece::Fragment { data, is_last }, size, 1.0)
        };
        self.queued_size -= size;
        self.unacknowledged_size += size;
        self.paid_at +=
            Duration::from_secs_f64(size as f64 * weight / rate) + Duration::from_micros(1);
        Some(piece)
    }
}
