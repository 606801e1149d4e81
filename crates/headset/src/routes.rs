//! The routes by which this headset talks and listens: the applied view, with the channels of the
//! alerts that it holds and the names of large channels' talkers, and without what its user has left locally.

use std::sync::Arc;

use quayvox_routing::{ChannelId, User, UserId, Version, View};

use crate::{Event, Headset};

impl Headset {
    pub(crate) fn record_talker_name(&mut self, talker: UserId, name: &str) {
        if self.views.talker_names.record_name(talker, name)
            && let Some(routes) = self.routes.as_mut().filter(|routes| !routes.summaries.is_empty())
        {
            self.views.talker_names.extend_view(routes);
            self.outputs.emit_event(Event::RoutesChanged(routes.clone()));
        }
    }
}

/// Leaves the routes of a locked device.
pub(crate) fn remove_all_routes(view: &mut Arc<View>) {
    let user =
        User { channels: Vec::new(), call: None, dispatcher: false, ..User::clone(&view.user) };
    // No grant reaches this version, which also ends the radio check.
    let user = User { unmuted_since: Version(u64::MAX), ..user }.into();
    *view = View { revision: view.revision, user, ..View::default() }.into();
}

pub(crate) fn remove_call(view: &mut Arc<View>, left_call: Option<ChannelId>) {
    if left_call.is_some() && view.user.call == left_call {
        let view = Arc::make_mut(view);
        (view.call, Arc::make_mut(&mut view.user).call) = (None, None);
    }
}
