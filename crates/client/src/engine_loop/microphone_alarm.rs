//! Warns a user whose microphone is unplugged, and who would otherwise talk unheard.

use std::time::Duration;

use quayvox_audio::{Cue, CuePlayer};
use quayvox_protocol::time::LocalTime;

const REPEAT_INTERVAL: Duration = Duration::from_secs(3);

enum State {
    Clear,
    Sounding { next_time: LocalTime },
    Acknowledged,
}

pub struct MicrophoneAlarm {
    state: State,
    player: Option<CuePlayer>,
}

impl MicrophoneAlarm {
    pub fn new(plays_cues: bool) -> Self {
        Self { state: State::Clear, player: plays_cues.then(CuePlayer::default) }
    }

    /// Returns the cue each time that it starts to sound.
    pub fn poll_cue(&mut self, now: LocalTime, is_connected: bool) -> Option<Cue> {
        match self.state {
            _ if is_connected => self.state = State::Clear,
            State::Acknowledged => return None,
            State::Sounding { next_time } if now < next_time => return None,
            _ => self.state = State::Sounding { next_time: now + REPEAT_INTERVAL },
        }
        let cue = self.get_active_cue()?;
        if let Some(player) = &mut self.player {
            player.enqueue_cue(cue);
        }
        Some(cue)
    }

    pub fn get_active_cue(&self) -> Option<Cue> {
        (!matches!(self.state, State::Clear)).then_some(Cue::MicrophoneLost)
    }

    pub fn acknowledge_alarm(&mut self) {
        if let State::Sounding { .. } = self.state {
            self.state = State::Acknowledged;
        }
    }

    pub fn mix_sound(&mut self, block: &mut [f32]) {
        if let Some(player) = &mut self.player {
            player.render(block);
        }
    }
}
