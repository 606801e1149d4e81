//! The sound device's mix ticks, and what becomes of their output.

use quayvox_audio::{FRAME_SAMPLE_COUNT, SAMPLE_RATE};
use quayvox_headset::Headset;
use quayvox_protocol::time::LocalTime;

use super::AgentConfig;
use crate::history::HeadsetRecord;
use crate::time::{DriftingClock, FRAME_US, HarnessTime};
use crate::tone::ToneDetector;

/// Ten minutes.
const MAX_RECORDED_SAMPLE_COUNT: usize = 600 * SAMPLE_RATE as usize;

/// Tick `n` is at `n * tick_us` on the headset's clock.
pub(super) struct Earpiece {
    tick_us: u64,
    /// The index of the first tick that is not rendered yet.
    next_index: u64,
    scheduled_index: Option<u64>,
    deadline: HarnessTime,
    block: Vec<f32>,
    detector: ToneDetector,
    first_block_at: Option<HarnessTime>,
}

impl Earpiece {
    pub fn new(config: &AgentConfig) -> Self {
        let tick_us = (config.population.mix_tick_ms * 1e3) as u64;
        Self {
            tick_us,
            next_index: 0,
            scheduled_index: None,
            deadline: HarnessTime::NEVER,
            block: vec![0.0; count_samples(tick_us)],
            detector: ToneDetector::default(),
            first_block_at: None,
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> HarnessTime {
        self.deadline
    }

    pub fn stop_ticks(&mut self) {
        (self.next_index, self.scheduled_index, self.deadline) = (0, None, HarnessTime::NEVER);
    }

    /// Schedules the first tick, at or after `now`, whose block ends after `render_time`.
    #[inline]
    pub fn schedule_tick(
        &mut self,
        now: HarnessTime,
        clock: DriftingClock,
        render_time: Option<LocalTime>,
    ) {
        if self.deadline <= now {
            return;
        }
        let index = render_time.map(|render_time| {
            let earliest_index = clock.to_local(now).as_micros().div_ceil(self.tick_us);
            (render_time.as_micros() / self.tick_us).max(earliest_index).max(self.next_index)
        });
        if index != self.scheduled_index {
            self.scheduled_index = index;
            self.deadline = index
                .map_or(HarnessTime::NEVER, |index| clock.to_harness(self.get_tick_time(index)));
        }
    }

    pub fn render_block(
        &mut self,
        headset: &mut Headset,
        is_working: bool,
        record: &mut HeadsetRecord,
    ) {
        let index =
            self.scheduled_index.take().expect("a deadline is set only for a scheduled tick");
        let start = std::mem::replace(&mut self.deadline, HarnessTime::NEVER);
        let follows_skipped_ticks = std::mem::replace(&mut self.next_index, index + 1) != index;
        headset.render(self.get_tick_time(index), &mut self.block);
        if !record.is_decoding {
            return;
        }
        if !is_working {
            self.block.fill(0.0);
        }
        if follows_skipped_ticks {
            self.detector.reset_window();
        }
        record.tone_windows.extend(self.detector.push_samples(start, &self.block));
        if let Some(audio) =
            record.audio.as_mut().filter(|audio| audio.len() < MAX_RECORDED_SAMPLE_COUNT)
        {
            if follows_skipped_ticks {
                let elapsed_us = start.micros_since(*self.first_block_at.get_or_insert(start));
                audio.resize(
                    count_samples(elapsed_us).clamp(audio.len(), MAX_RECORDED_SAMPLE_COUNT),
                    0,
                );
            }
            audio.extend(self.block.iter().map(|sample| (sample * f32::from(i16::MAX)) as i16));
        }
    }

    fn get_tick_time(&self, index: u64) -> LocalTime {
        LocalTime::from_micros(index * self.tick_us)
    }
}

fn count_samples(duration_us: u64) -> usize {
    (duration_us * FRAME_SAMPLE_COUNT as u64 / FRAME_US) as usize
}
