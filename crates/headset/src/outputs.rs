//! The queues and counters that all parts of the engine write to.

use std::collections::VecDeque;

use quayvox_audio::{Cue, CuePlayer};
use quayvox_protocol::datagram::Stamp;
use quayvox_protocol::transport::TransportCommand;

use crate::{Counters, Event};

/// If the shell does not poll events, the oldest are discarded beyond this count.
const MAX_QUEUED_EVENTS: usize = 4096;

#[derive(Default)]
pub(crate) struct Outputs {
    pub events: VecDeque<Event>,
    pub commands: VecDeque<TransportCommand>,
    pub counters: Counters,
    pub receipts: crate::receipts::ReceiptLog,
    /// `None` if cue sounds are off.
    pub cue_player: Option<CuePlayer>,
}

impl Outputs {
    pub fn emit_event(&mut self, event: Event) {
        if self.events.len() == MAX_QUEUED_EVENTS {
            self.events.pop_front();
        }
        self.events.push_back(event);
    }

    /// Takes each sent or played frame, so that the siren does not mask emergency voice.
    pub fn record_speech(&mut self, stamp: &Stamp) {
        if stamp.route.channel.is_alert() && stamp.level.may_be_speech() {
            self.cue_player.iter_mut().for_each(CuePlayer::lower_siren);
        }
    }

    pub fn play_cue(&mut self, cue: Cue) {
        if let Some(player) = &mut self.cue_player {
            player.enqueue_cue(cue);
        }
        self.emit_event(Event::Cue(cue));
    }
}
