//! One transmitter's MAC queue: aggregation, retries and expiry.

use std::collections::VecDeque;

use super::phy::{ACK_TIMEOUT_US, Rate, compute_subframe_size};

pub const MAX_QUEUE_LENGTH: usize = 500;
const MAX_ATTEMPT_COUNT: u8 = 7;
const LIFETIME_US: u64 = 500_000;

pub struct Frame<T> {
    /// The node index of the station that sends or receives it.
    pub station: usize,
    byte_count: usize,
    /// `None` once delivered, and for background traffic.
    payload: Option<T>,
    queued_at: u64,
    attempt_count: u8,
    is_received: bool,
}

impl<T> Frame<T> {
    pub fn new(now: u64, station: usize, byte_count: usize, payload: Option<T>) -> Self {
        Self { station, byte_count, payload, queued_at: now, attempt_count: 0, is_received: false }
    }
}

pub struct FrameQueue<T> {
    frames: VecDeque<Frame<T>>,
    /// The ascending indexes of the frames of the current PPDU.
    selected: Vec<usize>,
}

impl<T> FrameQueue<T> {
    pub fn new() -> Self {
        Self { frames: VecDeque::new(), selected: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push_frame(&mut self, frame: Frame<T>) {
        if self.frames.len() < MAX_QUEUE_LENGTH {
            self.frames.push_back(frame);
        }
    }

    /// Drops expired frames, and returns the station of the next one.
    pub fn find_next_station(&mut self, now: u64) -> Option<usize> {
        while self.frames.pop_front_if(|frame| frame.queued_at + LIFETIME_US < now).is_some() {}
        self.frames.front().map(|frame| frame.station)
    }

    /// Selects the first frame, and those of its station that fit in an exchange of `max_ampdu_us`.
    /// Returns the PPDU's duration, and whether it is an A-MPDU.
    pub fn select_frames(&mut self, rate: Rate, max_ampdu_us: Option<u64>) -> (u64, bool) {
        let head = &self.frames[0];
        let mut duration_us = rate.compute_frame_us(head.byte_count);
        self.selected.clear();
        self.selected.push(0);
        if let Some(limit_us) = max_ampdu_us {
            let mut size = compute_subframe_size(head.byte_count);
            let others = self.frames.iter().enumerate().skip(1);
            for (index, frame) in others.filter(|(_, frame)| frame.station == head.station) {
                size += compute_subframe_size(frame.byte_count);
                if rate.compute_ppdu_us(size) + 2 * ACK_TIMEOUT_US > limit_us {
                    break;
                }
                duration_us = rate.compute_ppdu_us(size);
                self.selected.push(index);
            }
        }
        (duration_us, self.selected.len() > 1)
    }

    /// Delivers the selected frames that `draw_reception` accepts, apart from duplicates. Returns
    /// whether the receiver acknowledges the PPDU.
    pub fn receive_selected(
        &mut self,
        mut draw_reception: impl FnMut() -> bool,
        deliveries: &mut Vec<T>,
    ) -> bool {
        let mut has_received = false;
        for &index in self.selected.iter().filter(|_| draw_reception()) {
            (self.frames[index].is_received, has_received) = (true, true);
            deliveries.extend(self.frames[index].payload.take());
        }
        has_received
    }

    /// Removes the selected frames that are acknowledged or out of attempts, and returns whether
    /// there were any.
    pub fn complete_attempt(&mut self, is_acknowledged: bool) -> bool {
        let previous_length = self.frames.len();
        for index in self.selected.drain(..).rev() {
            let frame = &mut self.frames[index];
            frame.attempt_count += 1;
            if is_acknowledged && frame.is_received || frame.attempt_count == MAX_ATTEMPT_COUNT {
                self.frames.remove(index);
            }
        }
        self.frames.len() < previous_length
    }
}
