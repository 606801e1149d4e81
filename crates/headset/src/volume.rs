//! The listener's volume settings.

use std::collections::BTreeMap;

use quayvox_audio::Bus;
use quayvox_routing::{ChannelId, View};

/// -12 dB. Cues, and speech on safety-critical and priority channels, are never quieter.
const MIN_PROTECTED_GAIN: f32 = 0.25;
/// +12 dB. Where that would clip, the limiter lowers the other speech instead.
const EVACUATION_GAIN: f32 = 4.0;

/// Each percentage is squared to give a gain, so that equal steps sound about equal.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Volume {
    #[prost(uint32, optional, tag = 1)]
    master_percent: Option<u32>,
    #[prost(btree_map = "uint32, uint32", tag = 2)]
    channel_percents: BTreeMap<u32, u32>,
}

impl Volume {
    /// +12 dB.
    pub const MAX_PERCENT: u32 = 200;

    /// Returns the volume of `channel`, or the master volume for `None`.
    pub fn get_percent(&self, channel: Option<ChannelId>) -> u32 {
        channel
            .map_or(self.master_percent, |id| self.channel_percents.get(&id.0).copied())
            .unwrap_or(100)
    }

    /// Also forgets the channels that are not in `view`, which bounds the stored state.
    pub(crate) fn set_percent(
        &mut self,
        channel: Option<ChannelId>,
        percent: u32,
        view: Option<&View>,
    ) {
        let percent = percent.min(Self::MAX_PERCENT);
        match channel {
            Some(id) => _ = self.channel_percents.insert(id.0, percent),
            None => self.master_percent = Some(percent),
        }
        self.channel_percents
            .retain(|id, _| view.is_none_or(|view| view.get_channel(ChannelId(*id)).is_some()));
    }

    /// Returns a gain far above that of the loudest channel, and never below that of 100 percent.
    pub(crate) fn compute_evacuation_gain(&self) -> f32 {
        let channels = self.channel_percents.keys().map(|id| Some(ChannelId(*id))).chain([None]);
        EVACUATION_GAIN
            * channels.map(|id| self.compute_gain(id, Bus::Protected)).fold(0.0, f32::max)
    }

    /// Returns the gain of a source on `bus`. `channel` is `None` for a cue.
    pub(crate) fn compute_gain(&self, channel: Option<ChannelId>, bus: Bus) -> f32 {
        let channel_percent = channel.map_or(100, |_| self.get_percent(channel));
        let percent = self.get_percent(None) as f32 * channel_percent as f32 / 100.0;
        let gain = (percent.min(Self::MAX_PERCENT as f32) / 100.0).powi(2);
        if bus == Bus::Normal { gain } else { gain.max(MIN_PROTECTED_GAIN) }
    }
}
