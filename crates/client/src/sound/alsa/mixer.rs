//! Follows the gain controls between the client and a card. An earpiece is muted if their product is
//! inaudible. A muted microphone shows in its samples.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;

use alsa::mixer::{Mixer, Selem, SelemChannelId, SelemId};
use cpal::traits::DeviceTrait;

use super::selection::Selection;
use super::software_volume::{SoftwareVolume, convert_to_gain};
use crate::sound::device::{DEFAULT_DEVICE_NAME, Direction, MIN_AUDIBLE_GAIN, MUTE_POLL_INTERVAL};

/// All playback passes each of these controls.
const SERIAL_CONTROLS: [&str; 2] = ["Master", "PCM"];
/// Playback passes one of these.
const OUTPUT_CONTROLS: [&str; 5] = ["Headphone", "Headset", "Speaker", "Front", "Line Out"];

pub struct MixerState {
    pub is_muted: AtomicBool,
    bypassed_gain_bits: AtomicU32,
}

impl Default for MixerState {
    fn default() -> Self {
        Self { is_muted: false.into(), bypassed_gain_bits: 1f32.to_bits().into() }
    }
}

impl MixerState {
    /// Returns the gain of the software volumes that the stream bypasses, and so must apply itself.
    pub fn get_bypassed_gain(&self) -> f32 {
        f32::from_bits(self.bypassed_gain_bits.load(Relaxed))
    }
}

/// Returns the mixer with the hardware controls of an earpiece. A plugin with no card has the mixer
/// of its own name, but the default mixer may belong to any card.
fn find_mixer_name(selection: &Selection) -> Option<String> {
    match selection.hardware {
        // The controls do not apply to a card's further devices, such as HDMI.
        Some((card, device)) => (device == 0).then(|| format!("hw:{card}")),
        None => {
            Some(selection.device.id().ok()?.id().into()).filter(|name| name != DEFAULT_DEVICE_NAME)
        }
    }
}

fn open_software_volumes(selection: &Selection) -> Vec<SoftwareVolume> {
    let volumes = selection.plugins.collect_software_controls().into_iter().filter_map(|control| {
        let card = control.card.or(selection.hardware.map(|(card, _)| card.to_string()))?;
        SoftwareVolume::open(&format!("hw:{card}"), &control.name, control.index)
    });
    volumes.collect()
}

/// Updates the result on a thread, until the result is dropped.
pub(super) fn spawn_mixer_monitor(selection: &Selection, direction: Direction) -> Arc<MixerState> {
    let mixer_name = find_mixer_name(selection).filter(|_| direction == Direction::Output);
    let (volumes, bypasses_plugins) =
        (open_software_volumes(selection), selection.bypasses_plugins);
    let has_controls = mixer_name.is_some() || !volumes.is_empty();
    let update_state = move |state: &MixerState, hardware_gain: f32| {
        let gains = volumes.iter().map(|volume| volume.read_gain().unwrap_or(1.0));
        let software_gain: f32 = gains.product();
        if bypasses_plugins {
            state.bypassed_gain_bits.store(software_gain.to_bits(), Relaxed);
        }
        state.is_muted.store(software_gain * hardware_gain < MIN_AUDIBLE_GAIN, Relaxed);
    };
    let state = Arc::<MixerState>::default();
    update_state(&state, 1.0);
    let weak_state = Arc::downgrade(&state);
    if has_controls {
        thread::spawn(move || {
            let _diagnostics = alsa::Output::local_error_handler();
            let mut mixer = mixer_name.and_then(|name| HardwareMixer::open(&name));
            while let Some(state) = weak_state.upgrade() {
                mixer.take_if(|mixer| mixer.mixer.handle_events().is_err());
                update_state(&state, mixer.as_ref().map_or(1.0, HardwareMixer::compute_gain));
                thread::sleep(MUTE_POLL_INTERVAL);
            }
        });
    }
    state
}

struct HardwareMixer {
    mixer: Mixer,
    /// These controls apply only to the streams that pass their plugin.
    software_controls: Vec<&'static str>,
}

impl HardwareMixer {
    fn open(name: &str) -> Option<Self> {
        let mixer = Mixer::new(name, true).ok()?;
        let is_software = |control: &&str| {
            SoftwareVolume::open(name, &format!("{control} Playback Volume"), 0).is_some()
        };
        let controls = SERIAL_CONTROLS.into_iter().chain(OUTPUT_CONTROLS);
        Some(Self { mixer, software_controls: controls.filter(is_software).collect() })
    }

    fn compute_gain(&self) -> f32 {
        let outputs = OUTPUT_CONTROLS.into_iter().filter_map(|name| self.read_gain(name));
        let serial = SERIAL_CONTROLS.into_iter().filter_map(|name| self.read_gain(name));
        serial.chain(outputs.reduce(f32::max)).product()
    }

    /// Returns the gain of the loudest channel of the control `name`.
    fn read_gain(&self, name: &str) -> Option<f32> {
        let control = self.mixer.find_selem(&SelemId::new(name, 0))?;
        let has_volume = control.has_playback_volume() && !self.software_controls.contains(&name);
        let channels = SelemChannelId::all().iter().copied();
        let channels = channels.filter(|id| *id as i32 >= 0 && control.has_playback_channel(*id));
        channels.map(|channel| read_channel_gain(&control, channel, has_volume)).reduce(f32::max)
    }
}

fn read_channel_gain(control: &Selem<'_>, channel: SelemChannelId, has_volume: bool) -> f32 {
    if control.has_playback_switch() && control.get_playback_switch(channel).ok() == Some(0) {
        0.0
    } else if !has_volume {
        1.0
    } else if let Ok(level) = control.get_playback_vol_db(channel) {
        convert_to_gain(level)
    } else {
        let min_volume = control.get_playback_volume_range().0;
        (control.get_playback_volume(channel).ok() != Some(min_volume)).into()
    }
}
