//! Detects an earpiece that is muted in ALSA's mixer. A muted microphone shows in its samples.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use alsa::mixer::{MilliBel, Mixer, Selem, SelemChannelId, SelemId};

use crate::sound::device::{DEFAULT_DEVICE_NAME, MIN_AUDIBLE_GAIN, MUTE_POLL_INTERVAL};

/// All playback passes each of these controls.
const SERIAL_CONTROLS: [&str; 2] = ["Master", "PCM"];
/// Playback passes one of these.
const OUTPUT_CONTROLS: [&str; 5] = ["Headphone", "Headset", "Speaker", "Front", "Line Out"];

/// Returns the mixer of the card behind `pcm_name`, which must not be open. A plugin with no card
/// has the mixer of its own name, but the default mixer may belong to any card.
pub(super) fn find_mixer_name(pcm_name: &str) -> Option<String> {
    let info = alsa::PCM::new(pcm_name, alsa::Direction::Playback, true).ok()?.info().ok()?;
    match info.get_card() {
        // The controls do not apply to a card's further devices, such as HDMI.
        card @ 0.. => (info.get_device() == 0).then(|| format!("hw:{card}")),
        _ => (pcm_name != DEFAULT_DEVICE_NAME).then(|| pcm_name.into()),
    }
}

/// Updates the result on a thread, until the result is dropped or the mixer fails.
pub(super) fn spawn_mute_monitor(mixer_name: String) -> Arc<AtomicBool> {
    let is_muted = Arc::<AtomicBool>::default();
    let weak_flag = Arc::downgrade(&is_muted);
    thread::spawn(move || {
        let _diagnostics = alsa::Output::local_error_handler();
        let Ok(mixer) = Mixer::new(&mixer_name, true) else { return };
        while let Some(is_muted) = weak_flag.upgrade() {
            let is_working = mixer.handle_events().is_ok();
            is_muted.store(is_working && is_mixer_muted(&mixer), Relaxed);
            if !is_working {
                return;
            }
            thread::sleep(MUTE_POLL_INTERVAL);
        }
    });
    is_muted
}

fn is_mixer_muted(mixer: &Mixer) -> bool {
    let check_control = |name| mixer.find_selem(&SelemId::new(name, 0)).map(is_control_muted);
    let outputs = OUTPUT_CONTROLS.into_iter().filter_map(check_control);
    SERIAL_CONTROLS.map(check_control).contains(&Some(true)) || outputs.min() == Some(true)
}

fn is_control_muted(control: Selem<'_>) -> bool {
    let is_channel_muted = |channel: SelemChannelId| {
        let is_inaudible = match control.get_playback_vol_db(channel) {
            Ok(level) => level < MilliBel::from_db(20.0 * MIN_AUDIBLE_GAIN.log10()),
            Err(_) => {
                control.get_playback_volume(channel).ok()
                    == Some(control.get_playback_volume_range().0)
            }
        };
        control.has_playback_switch() && control.get_playback_switch(channel).ok() == Some(0)
            || control.has_playback_volume() && is_inaudible
    };
    let channels = SelemChannelId::all().iter().copied();
    let channels = channels.filter(|id| *id as i32 >= 0 && control.has_playback_channel(*id));
    channels.map(is_channel_muted).min() == Some(true)
}
