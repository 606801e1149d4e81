//! The channel of the next burst. See `journal/talk-selection.md`.

use quayvox_audio::Cue;
use quayvox_routing::{ChannelId, ChannelSlice, RightId, UserKind, Version, View};

use crate::outputs::Outputs;
use crate::stored_state::StateStore;
use crate::{Event, TalkError};

/// The speak right that the user selected. Views never change the right, so the channel that it
/// resolves to does not depend on which views the headset skipped.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct SelectionRecord {
    #[prost(uint32, tag = 1)]
    channel: u32,
    #[prost(uint64, tag = 2)]
    right_created_at: u64,
    #[prost(uint32, tag = 3)]
    right_channel: u32,
    /// `channel` had no priority when the user last chose it or talked on it.
    #[prost(bool, tag = 4)]
    excludes_priority: bool,
    /// The right's `speak_since` at that time. Records of 0.2.1 have none.
    #[prost(uint64, optional, tag = 5)]
    speak_since: Option<u64>,
}

impl SelectionRecord {
    /// Returns `None` if the user of `view` has no speak right on `channel`.
    fn new(view: &View, channel: ChannelId) -> Option<Self> {
        let slice = view.get_channel(channel)?;
        let speaker = slice.speakers.get(&view.user.id)?;
        let id = speaker.right_id;
        Some(Self {
            channel: channel.0,
            right_created_at: id.created_at.0,
            right_channel: id.channel.0,
            excludes_priority: !slice.priority,
            speak_since: Some(speaker.speak_since.0),
        })
    }

    pub fn find_channel(&self, view: &View) -> Option<ChannelId> {
        let id = RightId {
            created_at: Version(self.right_created_at),
            channel: ChannelId(self.right_channel),
        };
        let is_allowed = |slice: &&ChannelSlice| !(slice.priority && self.excludes_priority);
        (view.iter_talk_channels().find(|slice| slice.speakers[&view.user.id].right_id == id))
            .map(|slice| slice.id)
            .or_else(|| {
                Some(self.collect_replacements(view).into_iter().next().filter(is_allowed)?.id)
            })
    }

    /// Returns the channels of the rights that began with a later join of `channel`, which a move may
    /// have passed on, oldest first; and then `channel` itself.
    fn collect_replacements<'a>(&self, view: &'a View) -> Vec<&'a ChannelSlice> {
        let get_right_id = |slice: &ChannelSlice| slice.speakers[&view.user.id].right_id;
        let slices = || view.iter_talk_channels().map(|slice| &**slice);
        let mut replacements = Vec::from_iter(slices().filter(|slice| {
            let RightId { created_at, channel } = get_right_id(slice);
            channel.0 == self.channel && self.speak_since.is_some_and(|since| created_at.0 > since)
        }));
        replacements.sort_by_key(|slice| get_right_id(slice).created_at);
        replacements.extend(slices().find(|slice| slice.id.0 == self.channel));
        replacements
    }
}

/// What has the next bursts in place of the selected channel, after the user's own command.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Diversion {
    /// A call that the control group has not started yet.
    Pending,
    /// That of a call or an alert.
    Channel(ChannelId),
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct DiversionRecord {
    /// `None` for `Diversion::Pending`.
    #[prost(uint32, optional, tag = 1)]
    pub channel: Option<u32>,
}

impl From<Diversion> for DiversionRecord {
    fn from(diversion: Diversion) -> Self {
        Self { channel: diversion.get_channel().map(|channel| channel.0) }
    }
}

impl Diversion {
    pub fn get_channel(self) -> Option<ChannelId> {
        match self {
            Self::Pending => None,
            Self::Channel(channel) => Some(channel),
        }
    }

    pub fn is_call(self) -> bool {
        !matches!(self, Self::Channel(channel) if channel.is_alert())
    }
}

#[derive(Default)]
pub(super) struct Selection {
    channel: Option<ChannelId>,
    diversion: Option<Diversion>,
    has_view: bool,
    /// The stored selection is ignored until `select_channel`.
    pub is_suspended: bool,
}

impl Selection {
    /// With `was_diverted`, no burst starts until a view shows whether the call continues.
    pub fn new(was_diverted: bool) -> Self {
        Self { diversion: was_diverted.then_some(Diversion::Pending), ..Self::default() }
    }

    /// Returns the channel of the last `Event::TalkChannelChanged`.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.diversion.map_or(self.channel, Diversion::get_channel)
    }

    pub fn get_diversion(&self) -> Option<Diversion> {
        self.diversion
    }

    /// Announces a changed `diversion`, and returns whether it has changed.
    pub fn set_diversion(&mut self, diversion: Option<Diversion>, outputs: &mut Outputs) -> bool {
        let previous = std::mem::replace(&mut self.diversion, diversion);
        match (previous, diversion) {
            _ if previous == diversion => return false,
            (_, Some(Diversion::Channel(_))) => outputs.play_cue(Cue::CallStarted),
            (Some(Diversion::Channel(_)), None) => outputs.play_cue(Cue::CallEnded),
            _ => {}
        }
        outputs.emit_event(Event::TalkChannelChanged { channel: self.get_channel() });
        true
    }

    /// The next view is treated as the first one.
    pub fn clear_channel(&mut self, outputs: &mut Outputs) {
        self.has_view = false;
        if self.channel.is_some() {
            self.announce_channel(None, outputs);
        }
    }

    /// Finds the stored selection in `view`, and announces the result if it has changed.
    pub fn apply_view(&mut self, view: &View, store: &mut StateStore, outputs: &mut Outputs) {
        let is_first_view = !std::mem::replace(&mut self.has_view, true);
        // A browser keeps the speak rights of its former talk channels, and shares them with other tabs.
        let has_default = view.user.kind != UserKind::Browser;
        let crew_channel = view.iter_talk_channels().find(|slice| has_default && !slice.priority);
        let default = crew_channel.and_then(|slice| SelectionRecord::new(view, slice.id));
        let right_count = view.iter_talk_channels().count();
        let was_outdated = store.get_record().is_selection_outdated;
        if was_outdated {
            store.edit_record(|record| record.is_selection_outdated = false);
        }
        if is_first_view && (store.is_outdated || was_outdated) && right_count > 1 {
            // This record matches no right.
            store_selection(SelectionRecord::default(), store);
        } else if let (None, Some(default)) = (store.get_record().talk_selection, default)
            && !self.is_suspended
        {
            store_selection(default, store);
        }
        if self.is_suspended {
            return;
        }
        let stored = store.get_record().talk_selection;
        let channel = match stored {
            Some(selection) => selection.find_channel(view),
            // An announcer's headset starts on its priority channel, but no view moves it onto one.
            None => (view.iter_talk_channels().map(|slice| slice.id)).find(|id| {
                (has_default && is_first_view && right_count == 1) || self.channel == Some(*id)
            }),
        };
        // After a move, a new right on the former channel is no replacement for the selected one.
        if let Some(current) = channel.and_then(|id| SelectionRecord::new(view, id))
            && let Some(former) = stored.filter(|stored| stored.channel != current.channel)
            && former.collect_replacements(view).iter().any(|slice| slice.id.0 != current.channel)
        {
            store_selection(current, store);
        }
        if channel == self.channel && !is_first_view {
            return;
        }
        let previous = self.channel.or(stored.map(|selection| ChannelId(selection.channel)));
        self.announce_channel(channel, outputs);
        if previous.is_some() && channel.is_none() {
            outputs.play_cue(Cue::NoTalkChannel);
        } else if previous.is_some() && previous != channel && is_first_view {
            outputs.play_cue(Cue::Moved);
        }
    }

    /// Stores and announces the user's choice. Returns whether the channel has changed.
    pub fn select_channel(
        &mut self,
        channel: ChannelId,
        view: &View,
        store: &mut StateStore,
        outputs: &mut Outputs,
    ) -> Result<bool, TalkError> {
        store_selection(SelectionRecord::new(view, channel).ok_or(TalkError::NoSpeakRight)?, store);
        self.is_suspended = false;
        let is_changed = self.channel != Some(channel);
        self.announce_channel(Some(channel), outputs);
        Ok(is_changed)
    }

    /// Stores the right that a stored selection now resolves to, because the user talks on it.
    pub fn confirm_channel(&self, view: &View, store: &mut StateStore) {
        if let Some(selection) = self.channel.and_then(|id| SelectionRecord::new(view, id))
            && self.diversion.is_none()
            && store.get_record().talk_selection.is_some()
        {
            store_selection(selection, store);
        }
    }

    fn announce_channel(&mut self, channel: Option<ChannelId>, outputs: &mut Outputs) {
        self.channel = channel;
        if self.diversion.is_none() {
            outputs.emit_event(Event::TalkChannelChanged { channel });
        }
    }
}

fn store_selection(selection: SelectionRecord, store: &mut StateStore) {
    if store.get_record().talk_selection != Some(selection) {
        store.edit_record(|record| record.talk_selection = Some(selection));
    }
}
