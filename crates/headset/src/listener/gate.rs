//! The listener's gate, memoized because it runs for each talker on each mix tick.

use quayvox_routing::{Revision, Route, Verdict, View};

#[derive(Default)]
pub(super) struct Gate {
    /// The latest route that passed, and the revision of the view that passed it.
    passed: Option<(Revision, Route)>,
}

impl Gate {
    pub fn is_open(&mut self, view: Option<&View>, route: &Route) -> bool {
        let Some(view) = view else { return false };
        let key = Some((view.revision, *route));
        if self.passed != key && view.check_gate(route) == Verdict::Pass {
            self.passed = key;
        }
        self.passed == key
    }
}
