//! Reads the mixer controls of `softvol` plugins.

use std::ffi::CString;
use std::ptr;

use alsa::ctl::{ElemId, ElemIface, ElemType, ElemValue};

pub(super) struct SoftwareVolume {
    card: alsa::Ctl,
    id: ElemId,
    element_type: ElemType,
    channel_count: u32,
}

impl SoftwareVolume {
    /// Returns `None` if the control `name` is absent, or is the hardware's. `softvol` leaves that
    /// one to the card.
    pub fn open(mixer_name: &str, name: &str, index: u32) -> Option<Self> {
        let name = CString::new(name).ok()?;
        let (element_type, channel_count) =
            find_user_element(&CString::new(mixer_name).ok()?, &name, index)?;
        let mut id = ElemId::new(ElemIface::Mixer);
        id.set_name(&name);
        id.set_index(index);
        Some(Self { card: alsa::Ctl::new(mixer_name, true).ok()?, id, element_type, channel_count })
    }

    /// Returns the gain of the loudest channel. The lowest step mutes, whatever its decibel value.
    pub fn read_gain(&self) -> alsa::Result<f32> {
        let mut value = ElemValue::new(self.element_type)?;
        value.set_id(&self.id);
        self.card.elem_read(&mut value)?;
        let channels = 0..self.channel_count;
        Ok(match channels.clone().filter_map(|channel| value.get_integer(channel)).max() {
            None => {
                channels.filter_map(|channel| value.get_boolean(channel)).any(|is_on| is_on).into()
            }
            Some(0) => 0.0,
            Some(step) => convert_to_gain(self.card.convert_to_db(&self.id, step.into())?),
        })
    }
}

pub(super) fn convert_to_gain(level: alsa::mixer::MilliBel) -> f32 {
    10f32.powf(level.to_db() / 20.0)
}

/// Returns the type and the channel count of a control that a program, and no driver, has added.
/// The `alsa` crate does not expose that difference.
fn find_user_element(mixer_name: &CString, name: &CString, index: u32) -> Option<(ElemType, u32)> {
    use alsa_sys::*;
    let (mut card, mut info) = (ptr::null_mut(), ptr::null_mut());
    // SAFETY: `card` and `info` are used only between their successful creation and their release,
    // and both strings end with NUL.
    unsafe {
        if snd_ctl_elem_info_malloc(&mut info) < 0 {
            return None;
        }
        snd_ctl_elem_info_set_interface(info, SND_CTL_ELEM_IFACE_MIXER);
        snd_ctl_elem_info_set_name(info, name.as_ptr());
        snd_ctl_elem_info_set_index(info, index);
        let mut is_found = false;
        if snd_ctl_open(&mut card, mixer_name.as_ptr(), 0) >= 0 {
            is_found = snd_ctl_elem_info(card, info) >= 0 && snd_ctl_elem_info_is_user(info) != 0;
            snd_ctl_close(card);
        }
        let is_switch = snd_ctl_elem_info_get_type(info) == SND_CTL_ELEM_TYPE_BOOLEAN;
        let channel_count = snd_ctl_elem_info_get_count(info);
        snd_ctl_elem_info_free(info);
        is_found.then_some((
            if is_switch { ElemType::Boolean } else { ElemType::Integer },
            channel_count,
        ))
    }
}
