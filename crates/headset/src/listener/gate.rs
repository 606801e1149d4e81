//! The listener's gate, memoized because it runs for each talker on each mix tick.

use quayvox_audio::Bus;
use quayvox_routing::{ChannelId, Revision, Route, Verdict, View};

use crate::volume::Volume;

/// Returns the listener's own channels on which `route` is heard: its channel, or else the patched ones.
fn list_heard_channels(view: &View, route: &Route) -> Vec<ChannelId> {
    let slice = view.get_channel(route.channel);
    let reached = slice.into_iter().flat_map(|slice| slice.iter_reached_channels(route));
    let channels =
        Vec::from_iter(reached.filter(|id| view.user.iter_memberships().any(|own| own == *id)));
    if channels.is_empty() || channels.contains(&route.channel) {
        vec![route.channel]
    } else {
        channels
    }
}

/// Speech that is patched into one of the listener's safety-critical channels is protected too.
pub(super) fn select_bus(view: &View, route: &Route) -> Bus {
    let is_safety_critical = |id| view.get_channel(id).is_some_and(|slice| slice.safety_critical);
    match select_channel_bus(view, route.channel) {
        Bus::Normal if list_heard_channels(view, route).into_iter().any(is_safety_critical) => {
            Bus::Protected
        }
        bus => bus,
    }
}

fn select_channel_bus(view: &View, channel: ChannelId) -> Bus {
    match view.get_channel(channel) {
        Some(channel) if channel.priority => Bus::Priority,
        Some(channel) if channel.safety_critical => Bus::Protected,
        _ => Bus::Normal,
    }
}

pub(super) struct Gate {
    /// The latest route that passed, and the revision of the view that passed it.
    passed: Option<(Revision, Route)>,
    /// The listener's channels for that route, each with the bus that sets its minimum volume.
    channels: Vec<(ChannelId, Bus)>,
    /// The mixer bus of that route.
    pub bus: Bus,
    pub is_evacuation: bool,
}

impl Default for Gate {
    fn default() -> Self {
        Self { passed: None, channels: Vec::new(), bus: Bus::Normal, is_evacuation: false }
    }
}

impl Gate {
    /// Returns the listener's gain for the latest route that passed.
    pub fn compute_gain(&self, volume: &Volume) -> f32 {
        if self.is_evacuation {
            return volume.compute_evacuation_gain();
        }
        let gains = self.channels.iter().map(|(id, bus)| volume.compute_gain(Some(*id), *bus));
        gains.reduce(f32::max).unwrap_or_else(|| volume.compute_gain(None, self.bus))
    }

    /// Routes can change within one revision.
    pub fn invalidate_verdict(&mut self) {
        self.passed.iter_mut().for_each(|(revision, _)| *revision = Revision::default());
    }

    pub fn is_open(&mut self, view: Option<&View>, route: &Route) -> bool {
        let Some(view) = view else { return false };
        let key = Some((view.revision, *route));
        if self.passed != key && view.check_gate(route) == Verdict::Pass {
            self.passed = key;
            self.bus = select_bus(view, route);
            let add_bus = |id| {
                (id, if self.bus == Bus::Normal { select_channel_bus(view, id) } else { self.bus })
            };
            self.channels = list_heard_channels(view, route).into_iter().map(add_bus).collect();
            self.is_evacuation =
                view.get_channel(route.channel).is_some_and(|slice| slice.evacuation);
        }
        self.passed == key
    }
}
