//! Reads ALSA's configuration, to find the plugins behind a device name.

use std::ffi::{CStr, CString};
use std::ptr;

use alsa_sys::snd_config_t;

use crate::sound::device::Direction;

/// Ends a cycle of definitions.
const MAX_NESTING_DEPTH: usize = 16;

/// The arguments of the PulseAudio plugin. `None` selects the default.
pub struct PulsePlugin {
    pub server: Option<String>,
    pub device: Option<String>,
}

/// The mixer control of a `softvol` plugin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SoftwareControl {
    /// An index or an id. `None` selects the card of the plugin's slave.
    pub card: Option<String>,
    pub name: String,
    pub index: u32,
}

/// The plugins behind a device name, from the client to the card.
#[derive(Default)]
pub(super) struct PluginChain(Vec<ConfigTree>);

impl PluginChain {
    /// The chain is empty if `name` has no definition.
    pub fn load(name: &str, direction: Direction) -> Self {
        ConfigTree::load_root().map(|root| Self::trace(&root, name, direction)).unwrap_or_default()
    }

    fn trace(root: &ConfigTree, name: &str, direction: Direction) -> Self {
        let find_slave = |plugin: &ConfigTree| {
            let slave = match (plugin.get_type().as_str(), direction) {
                ("asym", Direction::Input) => plugin.find_child(c"capture"),
                ("asym", Direction::Output) => plugin.find_child(c"playback"),
                _ => plugin.find_child(c"slave"),
            };
            root.resolve_name(c"pcm", root.resolve_name(c"pcm_slave", slave?)?.find_child(c"pcm")?)
        };
        let first = CString::new(name).ok().and_then(|name| root.find_definition(c"pcm", &name));
        Self(std::iter::successors(first, find_slave).take(MAX_NESTING_DEPTH).collect())
    }

    /// Returns the last plugin, if each earlier one only converts formats or has one of `types`.
    fn find_last_plugin(&self, types: &[&str]) -> Option<&ConfigTree> {
        let (last, others) = self.0.split_last()?;
        let is_allowed = |plugin: &ConfigTree| {
            let plugin_type = plugin.get_type();
            ["plug", "empty", "asym"].iter().chain(types).any(|name| *name == plugin_type)
                && [c"ttable", c"bindings"].iter().all(|key| plugin.find_child(key).is_none())
        };
        others.iter().all(is_allowed).then_some(last)
    }

    /// Returns whether the plugins only share a card with other programs, and apply volumes.
    pub fn is_shared_card(&self) -> bool {
        let last = self.find_last_plugin(&["softvol", "dmix", "dsnoop"]);
        last.is_some_and(|plugin| plugin.get_type() == "hw")
            && self.0.iter().any(|plugin| matches!(plugin.get_type().as_str(), "dmix" | "dsnoop"))
    }

    pub fn collect_software_controls(&self) -> Vec<SoftwareControl> {
        let plugins = self.0.iter().filter(|plugin| plugin.get_type() == "softvol");
        let controls = plugins.filter_map(|plugin| {
            let index = plugin.get_text(c"control.index").and_then(|text| text.parse().ok());
            Some(SoftwareControl {
                card: plugin.get_text(c"control.card"),
                name: plugin.get_text(c"control.name")?,
                index: index.unwrap_or(0),
            })
        });
        controls.collect()
    }
}

/// Returns `None` unless `name` is the PulseAudio plugin behind plugins that leave its audio unchanged.
pub fn find_pulse_plugin(name: &str, direction: Direction) -> Option<PulsePlugin> {
    let chain = PluginChain::load(name, direction);
    let plugin = chain.find_last_plugin(&[]).filter(|plugin| plugin.get_type() == "pulse")?;
    let [server, device] =
        [c"server", c"device"].map(|key| plugin.get_text(key).filter(|value| !value.is_empty()));
    Some(PulsePlugin { server, device })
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
    fn find_definition(&self, section: &CStr, name: &CStr) -> Option<Self> {
        // SAFETY: `self` keeps its tree alive, and both strings end with NUL.
        Self::create_with(|tree| unsafe {
            alsa_sys::snd_config_search_definition(self.0, section.as_ptr(), name.as_ptr(), tree)
        })
    }

    /// Returns the definition that `node` names, or `node` if it is one.
    fn resolve_name(&self, section: &CStr, node: Self) -> Option<Self> {
        match node.as_c_str() {
            Some(name) => self.find_definition(section, name),
            None => Some(node),
        }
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

    /// Returns a string or a number.
    fn get_text(&self, key: &CStr) -> Option<String> {
        let (child, mut number) = (self.find_child(key)?, 0);
        // SAFETY: `child` keeps its tree alive, and `number` is valid for writing.
        match unsafe { alsa_sys::snd_config_get_integer(child.0, &mut number) } {
            0 => Some(number.to_string()),
            _ => Some(child.as_c_str()?.to_string_lossy().into()),
        }
    }

    fn get_type(&self) -> String {
        self.get_text(c"type").unwrap_or_default()
    }
}

impl Drop for ConfigTree {
    fn drop(&mut self) {
        // SAFETY: `self` owns this reference.
        unsafe { alsa_sys::snd_config_unref(self.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CONFIGURATION: &str = r#"
        pcm_slave.card { pcm { type hw card 1 } }
        pcm.shared { type dmix slave card }
        pcm.stock {
            type asym
            playback.pcm {
                type plug
                slave.pcm { type softvol slave.pcm shared control { name Speech card 1 } }
            }
            capture.pcm { type plug slave.pcm { type dsnoop slave card } }
        }
        pcm.exclusive { type plug slave card }
        pcm.left { type dmix slave card bindings [ 0 ] }
        pcm.swapped { type plug slave.pcm shared ttable.0.1 1 }
        pcm.filtered { type ladspa slave.pcm stock }
        pcm.cycle { type plug slave.pcm cycle }"#;

    fn trace_chain(name: &str, direction: Direction) -> PluginChain {
        // SAFETY: `CONFIGURATION` outlives `input`, which is closed after its only use.
        let root = ConfigTree::create_with(|tree| unsafe {
            let (mut input, length) = (ptr::null_mut(), CONFIGURATION.len() as _);
            alsa_sys::snd_input_buffer_open(&mut input, CONFIGURATION.as_ptr().cast(), length);
            alsa_sys::snd_config_top(tree);
            let result = alsa_sys::snd_config_load(*tree, input);
            alsa_sys::snd_input_close(input);
            result
        });
        PluginChain::trace(&root.unwrap(), name, direction)
    }

    #[test]
    fn bypasses_only_plugins_that_share_a_card_and_keep_its_channels() {
        assert!(trace_chain("stock", Direction::Output).is_shared_card());
        assert!(trace_chain("stock", Direction::Input).is_shared_card());
        for name in ["exclusive", "left", "swapped", "filtered", "cycle", "undefined"] {
            assert!(!trace_chain(name, Direction::Output).is_shared_card(), "{name}");
        }
    }

    #[test]
    fn finds_the_software_volumes_of_one_direction_behind_any_plugin() {
        let expected = SoftwareControl { card: Some("1".into()), name: "Speech".into(), index: 0 };
        let controls = trace_chain("filtered", Direction::Output).collect_software_controls();
        assert_eq!(controls, [expected]);
        assert_eq!(trace_chain("filtered", Direction::Input).collect_software_controls(), []);
    }
}
