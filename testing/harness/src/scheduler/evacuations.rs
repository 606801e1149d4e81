//! The `evacuate` action, through the API or the headset of the site's dispatcher.

use std::time::Duration;

use quayvox_routing::{ChannelId, SiteId};

use super::{Action, EvacuationOrder, HeadsetCommand, ScenarioScheduler, Task};
use crate::history::OrderedEvacuation;
use crate::scenario::EvacuationOrigin;
use crate::time::{FRAME, HarnessTime, Interval};

const API_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// An all-clear through the API is repeated for this long.
const API_END_DURATION: Duration = Duration::from_secs(120);
/// An all-clear that is still on its way must not end the next evacuation.
const MIN_GAP: Duration = Duration::from_secs(2);

impl ScenarioScheduler {
    /// Returns `None` if the site has no online user, or its last evacuation has not been over for `MIN_GAP`.
    pub(super) fn evacuate_site(
        &mut self,
        interval: Interval,
        site: usize,
        by: EvacuationOrigin,
    ) -> Option<()> {
        let headset_index = self.find_dispatcher(site)?;
        let mut earlier = self.history.evacuations.iter().filter(|other| other.site == site);
        earlier.all(|other| other.interval.end + MIN_GAP < interval.start).then_some(())?;
        let evacuation_index = self.history.evacuations.len();
        self.history.evacuations.push(OrderedEvacuation { site, interval, by });
        let is_start = (by == EvacuationOrigin::Headset).then_some(true);
        self.send_headset_command(headset_index, HeadsetCommand::OrderEvacuation { is_start });
        if by == EvacuationOrigin::Api {
            self.order_evacuation(interval.start, evacuation_index);
        } else {
            let command = HeadsetCommand::OrderEvacuation { is_start: Some(false) };
            self.tasks.push(interval.end, Task::Emit(Action::Headset { headset_index, command }));
        }
        Some(())
    }

    fn find_dispatcher(&self, site: usize) -> Option<usize> {
        self.history.population.users.iter().position(|user| user.dispatcher && user.site == site)
    }

    /// Interrupts the dispatcher's other speech. Returns `None` if the headset is not ready.
    pub(super) fn address_evacuation(
        &mut self,
        now: HarnessTime,
        site: usize,
        speech_s: f64,
    ) -> Option<()> {
        let user_index = self.find_dispatcher(site)?;
        let user = Some(&mut self.roster.users[user_index]).filter(|user| user.ready_at <= now)?;
        let frame_count = (speech_s / FRAME.as_secs_f64()).ceil() as u32;
        // An interrupted burst takes up to two more frames.
        user.ready_at = now + FRAME * (frame_count + 3);
        self.cancel_burst(now, user_index);
        let channel = ChannelId::from_evacuated_site(SiteId(site as u32));
        self.send_headset_command(
            user_index,
            HeadsetCommand::StartBurst { channel, start: now, frame_count },
        );
        Some(())
    }

    /// Sends the order that holds at `now` to the API, and schedules the next.
    pub(super) fn order_evacuation(&mut self, now: HarnessTime, evacuation_index: usize) {
        let OrderedEvacuation { site, interval, .. } = self.history.evacuations[evacuation_index];
        let mut later = self.history.evacuations[evacuation_index + 1..].iter();
        if later.any(|other| other.site == site) || now > interval.end + API_END_DURATION {
            return;
        }
        let start_key = (now < interval.end).then_some(evacuation_index as u64);
        self.actions.push_back(Action::OrderEvacuation(EvacuationOrder { site, start_key }));
        let next =
            start_key.map_or(HarnessTime::NEVER, |_| interval.end).min(now + API_RETRY_INTERVAL);
        self.tasks.push(next, Task::OrderEvacuation { evacuation_index });
    }
}
