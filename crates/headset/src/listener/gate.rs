//! The listener's gate, memoized because it runs for each talker on each mix tick.

use quayvox_audio::Bus;
use quayvox_routing::{ChannelId, Revision, Route, Verdict, View};

pub(super) fn select_bus(view: &View, route: &Route) -> Bus {
    match view.get_channel(route.channel) {
        Some(channel) if channel.priority => Bus::Priority,
        Some(channel) if channel.safety_critical => Bus::Protected,
        _ => Bus::Normal,
    }
}

#[derive(Clone, Copy)]
pub(super) struct Gate {
    /// The latest route that passed, and the revision of the view that passed it.
    passed: Option<(Revision, Route)>,
    /// The mixer bus of that route.
    pub bus: Bus,
    pub is_evacuation: bool,
}

impl Default for Gate {
    fn default() -> Self {
        Self { passed: None, bus: Bus::Normal, is_evacuation: false }
    }
}

impl Gate {
    /// Returns the channel of the latest route that passed.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.passed.map(|(_, route)| route.channel)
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
            self.is_evacuation =
                view.get_channel(route.channel).is_some_and(|slice| slice.evacuation);
        }
        self.passed == key
    }
}
