//! Reads ALSA's configuration, to find the names that only lead to the PulseAudio plugin.

use std::ffi::{CStr, CString};
use std::ptr;

use alsa_sys::snd_config_t;

use crate::sound::device::Direction;

/// Ends a cycle of definitions.
const MAX_NESTING_DEPTH: usize = 8;

/// The arguments of the PulseAudio plugin. `None` selects the default.
pub struct PulsePlugin {
    pub server: Option<String>,
    pub device: Option<String>,
}

/// Returns `None` unless `name` is the PulseAudio plugin behind plugins that leave its audio unchanged.
pub fn find_pulse_plugin(name: &str, direction: Direction) -> Option<PulsePlugin> {
    let root = ConfigTree::load_root()?;
    let mut definition = root.find_definition(&CString::new(name).ok()?)?;
    for _ in 0..MAX_NESTING_DEPTH {
        let slave_key = match (definition.get_string(c"type")?.as_str(), direction) {
            ("pulse", _) => {
                let [server, device] = [c"server", c"device"]
                    .map(|key| definition.get_string(key).filter(|value| !value.is_empty()));
                return Some(PulsePlugin { server, device });
            }
            ("plug" | "empty", _) => c"slave.pcm",
            ("asym", Direction::Input) => c"capture.pcm",
            ("asym", Direction::Output) => c"playback.pcm",
            _ => return None,
        };
        let slave = definition.find_child(slave_key)?;
        definition = match slave.as_c_str() {
            Some(name) => root.find_definition(name)?,
            None => slave,
        };
    }
    None
}

/// Owns one reference to a configuration tree.
struct ConfigTree(*mut snd_config_t);

impl ConfigTree {
    /// `create` stores an owned reference in its argument, or returns a negative error code.
    fn create_with(create: impl FnOnce(*mut *mut snd_config_t) -> i32) -> Option<Self> {
        let mut tree = ptr::null_mut();
        (create(&mut tree) >= 0).then(|| Self(tree))
    }

    fn load_root() -> Option<Self> {
        // SAFETY: `tree` is valid for writing.
        Self::create_with(|tree| unsafe { alsa_sys::snd_config_update_ref(tree) })
    }

    /// Follows aliases, and expands the arguments in `name`.
    fn find_definition(&self, name: &CStr) -> Option<Self> {
        // SAFETY: `self` keeps its tree alive, and both strings end with NUL.
        Self::create_with(|tree| unsafe {
            alsa_sys::snd_config_search_definition(self.0, c"pcm".as_ptr(), name.as_ptr(), tree)
        })
    }

    fn find_child(&self, key: &CStr) -> Option<Self> {
        let mut child = ptr::null_mut();
        // SAFETY: `self` keeps its tree alive, and `child` is used only after a successful search.
        Self::create_with(|tree| unsafe {
            match alsa_sys::snd_config_search(self.0, key.as_ptr(), &mut child) {
                0 => alsa_sys::snd_config_copy(tree, child),
                error_code => error_code,
            }
        })
    }

    fn as_c_str(&self) -> Option<&CStr> {
        let mut value = ptr::null();
        // SAFETY: a non-null `value` is a string that the tree owns.
        unsafe {
            let result = alsa_sys::snd_config_get_string(self.0, &mut value);
            (result == 0 && !value.is_null()).then(|| CStr::from_ptr(value))
        }
    }

    fn get_string(&self, key: &CStr) -> Option<String> {
        Some(self.find_child(key)?.as_c_str()?.to_string_lossy().into())
    }
}

impl Drop for ConfigTree {
    fn drop(&mut self) {
        // SAFETY: `self` owns this reference.
        unsafe { alsa_sys::snd_config_unref(self.0) }
    }
}
