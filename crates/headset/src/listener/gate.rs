//! The listener's gate, memoized because it runs for each talker on each mix tick.

use quayvox_audio::Bus;
use quayvox_routing::{ChannelId, Revision, Route, Verdict, View};

/// Returns the listener's own channel on which `route` is heard. For speech that crosses a patch,
/// a safety-critical one comes first.
fn select_channel(view: &View, route: &Route) -> ChannelId {
    let slice = view.get_channel(route.channel);
    let reached = slice.into_iter().flat_map(|slice| slice.iter_reached_channels(route));
    reached
        .filter(|id| view.user.iter_memberships().any(|own| own == *id))
        .min_by_key(|id| (*id != route.channel, !is_protected(view, *id)))
        .unwrap_or(route.channel)
}

fn is_protected(view: &View, channel: ChannelId) -> bool {
    view.get_channel(channel).is_some_and(|slice| slice.safety_critical || slice.priority)
}

pub(super) fn select_bus(view: &View, route: &Route) -> Bus {
    match view.get_channel(route.channel) {
        Some(channel) if channel.priority => Bus::Priority,
        Some(channel) if channel.safety_critical => Bus::Protected,
        _ if is_protected(view, select_channel(view, route)) => Bus::Protected,
        _ => Bus::Normal,
    }
}

#[derive(Clone, Copy)]
pub(super) struct Gate {
    /// The latest route that passed, and the revision of the view that passed it.
    passed: Option<(Revision, Route)>,
    channel: Option<ChannelId>,
    /// The mixer bus of that route.
    pub bus: Bus,
    pub is_evacuation: bool,
}

impl Default for Gate {
    fn default() -> Self {
        Self { passed: None, channel: None, bus: Bus::Normal, is_evacuation: false }
    }
}

impl Gate {
    /// Returns the listener's channel for the latest route that passed.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.channel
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
            self.channel = Some(select_channel(view, route));
            self.bus = select_bus(view, route);
            self.is_evacuation =
                view.get_channel(route.channel).is_some_and(|slice| slice.evacuation);
        }
        self.passed == key
    }
}
