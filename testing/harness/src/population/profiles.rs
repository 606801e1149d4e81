//! Makes some online users guests or lines, and gives some a worker's page as their first headset.

use quayvox_routing::Profile;

use super::Population;
use crate::random::is_in_share;
use crate::scenario::Scenario;

impl Population {
    /// A guest or line keeps only its first channel that is neither safety-critical nor priority, and has
    /// one headset. Each channel keeps two members.
    pub(super) fn assign_profiles(&mut self, scenario: &Scenario) {
        let config = scenario.population;
        for index in 0..self.online_count {
            let is_chosen = |purpose, percent| is_in_share(scenario.seed, purpose, index, percent);
            if is_chosen("guest", config.guest_percent) && self.try_confine_user(index) {
                self.users[index].profile = Profile::Guest;
            } else if is_chosen("line", config.line_percent) && self.try_confine_user(index) {
                self.users[index].profile = Profile::Line;
            } else if is_chosen("page", config.page_percent) {
                self.users[index].profile = Profile::Page;
            }
        }
    }

    fn try_confine_user(&mut self, index: usize) -> bool {
        let mut channels = Vec::from_iter(
            self.channels
                .iter_mut()
                .filter(|channel| channel.members.iter().any(|member| member.user_index == index)),
        );
        let kept_index =
            channels.iter().position(|channel| !channel.safety_critical && !channel.priority);
        let Some(kept_index) = kept_index else { return false };
        channels.remove(kept_index);
        if self.users[index].dispatcher || channels.iter().any(|channel| channel.members.len() < 3)
        {
            return false;
        }
        for channel in channels {
            channel.members.retain(|member| member.user_index != index);
        }
        self.second_headset_users.retain(|user_index| *user_index != index);
        true
    }
}
