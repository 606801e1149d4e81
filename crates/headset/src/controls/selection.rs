//! The choice of the talk channel, and its check against the relays after a restart.

use std::time::Duration;

use quayvox_audio::Cue;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::ChannelId;

use crate::talk::SelectionRecord;
use crate::{Headset, TalkError};

/// Most writes take less time, so a selection rarely costs a message.
const SELECTION_REPORT_DELAY: Duration = Duration::from_millis(20);
/// The standby relay attaches within this time after the primary.
const SELECTION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

impl Headset {
    /// Returns the channel that the user selected, even while a burst or a call uses another.
    pub fn find_selected_channel(&self) -> Option<ChannelId> {
        self.store.get_record().talk_selection?.find_channel(self.views.applied.as_ref()?)
    }

    /// Selects the channel of the next burst, and hangs up. A burst keeps its channel, so an open
    /// microphone or voice activation starts a new one.
    pub fn select_channel(&mut self, channel: ChannelId) -> Result<(), TalkError> {
        let view = self.views.applied.clone().ok_or(TalkError::NoView)?;
        self.wearer.ok_or(TalkError::SignedOut)?;
        let is_changed = self.find_selected_channel() != Some(channel);
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.select_channel(channel, &view, &mut context)?;
        self.end_selection_check();
        if is_changed {
            let serial = self.store.get_record().selection_serial.saturating_add(1);
            let generation = self.store.edit_record(|record| record.selection_serial = serial);
            self.selection_report_at = (!self.store.is_stored(generation))
                .then_some(self.listener.input_at + SELECTION_REPORT_DELAY);
        }
        self.report_selection(&view);
        if self.transmitter.get_diversion().is_some() {
            self.end_conversations(self.listener.input_at);
        }
        Ok(())
    }

    pub(crate) fn report_unstored_selection(&mut self, now: LocalTime) {
        let serial = self.store.get_record().selection_serial;
        if self.selection_report_at.take_if(|time| *time <= now && self.store.is_busy()).is_some()
            && let Some(message) =
                self.device_reports.edit_details(|details| details.selection_serial = serial)
        {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }

    /// Call it when the selection no longer comes from the previous run.
    pub(crate) fn end_selection_check(&mut self) {
        self.selection_check_deadline = Some(self.started_at);
    }

    /// Discards the stored selection, if a relay's `serial` shows that the previous run made a later one.
    pub(crate) fn verify_selection(&mut self, now: LocalTime, serial: u32) {
        let deadline = *self.selection_check_deadline.get_or_insert(now + SELECTION_CHECK_TIMEOUT);
        if !self.store.has_storage || serial <= self.store.get_record().selection_serial {
            return;
        }
        self.store.edit_record(|record| record.selection_serial = serial);
        let view = self.views.applied.clone();
        if view.is_none() || now < deadline {
            // This record matches no right.
            self.store
                .edit_record(|record| record.talk_selection = Some(SelectionRecord::default()));
            if let Some(view) = view.filter(|_| self.wearer.is_some()) {
                let (transmitter, mut context) = self.borrow_transmitter();
                transmitter.reload_selection(&view, &mut context);
                self.report_selection(&view);
            }
        }
    }

    /// Call it before the first view. No channel is then selected until `resume_selection` or
    /// `select_channel`.
    pub fn suspend_selection(&mut self) {
        self.transmitter.suspend_selection();
        self.lock.suspends_selection = true;
    }

    /// Returns whether a change of the holder has repeated `suspend_selection` since the last call.
    pub fn take_selection_reset(&mut self) -> bool {
        std::mem::take(&mut self.lock.has_selection_reset)
    }

    /// Selects `channel` in place of the stored selection, without hanging up. With `None`, tells the
    /// user that no channel is selected.
    pub fn resume_selection(&mut self, channel: Option<ChannelId>) -> Result<(), TalkError> {
        let view = self.views.applied.clone().ok_or(TalkError::NoView)?;
        let Some(channel) = channel else {
            self.outputs.play_cue(Cue::NoTalkChannel);
            return Ok(());
        };
        self.end_selection_check();
        let stored = self.store.get_record().talk_selection;
        if stored.and_then(|stored| stored.find_channel(&view)).is_some_and(|id| id != channel) {
            self.outputs.play_cue(Cue::Moved);
        }
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.select_channel(channel, &view, &mut context)
    }
}
