//! Repeats an evacuation on a line, with pauses in which the people on it can speak.
//! See `journal/evacuation.md`.

use quayvox_audio::{EvacuationPlayer, FRAME_DURATION, FrameSamples, clamp_sample};

const BLOCKS_PER_SECOND: u32 = 1000 / FRAME_DURATION.as_millis() as u32;
/// A pause is also at least as long as the repetition before it.
const MIN_PAUSE_BLOCK_COUNT: u32 = 15 * BLOCKS_PER_SECOND;
/// After this pause, an interrupted repetition continues.
const INTERRUPTION_BLOCK_COUNT: u32 = 5 * BLOCKS_PER_SECOND;
/// 15 dB below speech, as on a headset.
const DUCKED_GAIN: f32 = 0.18;

#[derive(Default)]
pub struct EvacuationRepeater {
    player: Option<Box<EvacuationPlayer>>,
    /// `player` has the all-clear.
    is_all_clear: bool,
    /// Of the present repetition.
    played_block_count: u32,
    remaining_pause_block_count: u32,
}

impl EvacuationRepeater {
    /// Call it for each block. A `new_player` starts at once; without `is_evacuating`, it has the all-clear.
    pub fn update_state(&mut self, is_evacuating: bool, new_player: Option<Box<EvacuationPlayer>>) {
        if new_player.is_some() {
            *self = Self { player: new_player, is_all_clear: !is_evacuating, ..Self::default() };
        } else if !is_evacuating && !self.is_all_clear {
            self.player = None;
        }
        self.remaining_pause_block_count = self.remaining_pause_block_count.saturating_sub(1);
    }

    /// Delays the rest of a repetition that is playing or due.
    pub fn interrupt_repetition(&mut self) {
        self.remaining_pause_block_count =
            self.remaining_pause_block_count.max(INTERRUPTION_BLOCK_COUNT);
    }

    /// Adds the next block to `samples`, and returns whether one was due.
    pub fn mix_block(&mut self, samples: &mut FrameSamples, has_speech: bool) -> bool {
        let player = self.player.as_mut().filter(|_| self.remaining_pause_block_count == 0);
        let Some(player) = player else { return false };
        player.render(samples, if has_speech { DUCKED_GAIN } else { 1.0 });
        samples.iter_mut().for_each(|sample| *sample = clamp_sample(*sample));
        self.played_block_count += 1;
        if player.is_finished() {
            self.player = None;
        } else if player.is_pausing() {
            player.skip_pause();
            self.remaining_pause_block_count =
                std::mem::take(&mut self.played_block_count).max(MIN_PAUSE_BLOCK_COUNT);
        }
        true
    }
}
