//! Paces blocks by the CPU's clock, where there is no sound card to pace them.

use std::time::Duration;

use quayvox_audio::convert_samples_to_duration;
use quayvox_protocol::time::LocalTime;

/// 5 ms. A longer block costs delay budget, and a shorter one CPU; see `journal/sound-devices.md`.
pub const BLOCK_LENGTH: usize = 240;
const BLOCK_DURATION: Duration = convert_samples_to_duration(BLOCK_LENGTH);
pub const SILENT_BLOCK: SampleBlock = [0.0; BLOCK_LENGTH];
/// Blocks without a transfer after which a pipe is lost.
pub const STALL_BLOCK_COUNT: usize =
    convert_millis_to_blocks(super::stream::STALL_TIMEOUT.as_millis() as usize);
const MAX_LATENESS: Duration = Duration::from_millis(100);

pub type SampleBlock = [f32; BLOCK_LENGTH];

pub const fn convert_millis_to_blocks(millis: usize) -> usize {
    millis * 1000 / BLOCK_DURATION.as_micros() as usize
}

pub enum Tick {
    Due(LocalTime),
    /// The process stalled for so long that this block's audio is stale.
    Missed,
}

/// Ticks fall on multiples of `BLOCK_DURATION`, so a source and a sink share their wake-ups.
#[derive(Default)]
pub struct Ticker {
    next_time: Option<LocalTime>,
    /// The end of the latest stall.
    resumed_at: LocalTime,
}

impl Ticker {
    pub fn poll_tick(&mut self, now: LocalTime) -> Option<Tick> {
        let next_time = self.next_time.get_or_insert_with(|| {
            LocalTime::from_micros(
                now.as_micros().next_multiple_of(BLOCK_DURATION.as_micros() as u64),
            )
        });
        let time = *next_time;
        if time > now {
            return None;
        }
        *next_time += BLOCK_DURATION;
        if now - time > MAX_LATENESS {
            self.resumed_at = now;
        }
        Some(if time < self.resumed_at { Tick::Missed } else { Tick::Due(time) })
    }

    pub fn get_deadline(&self) -> LocalTime {
        self.next_time.unwrap_or_default()
    }
}
