//! The talk schedule: each group totals `active_talkers * duration_s`, replacing time that is cut.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;

use super::{HeadsetCommand, ScenarioScheduler, Task};
use crate::population::Population;
use crate::random::{LogNormal, SeededRng, create_rng};
use crate::scenario::{ChannelGroup, Scenario};
use crate::time::{FRAME, FRAME_US, HarnessTime, Interval};

/// The period at which a group that is behind its schedule looks for a talker.
const POLL_PERIOD: Duration = Duration::from_micros(49_700);
/// A user pauses this long between bursts, unless the group is behind its schedule.
const PAUSE: Duration = Duration::from_millis(200);
/// A user whose unmute is this long overdue talks regardless, if the group is behind its schedule.
/// With no control majority, too few users could otherwise remain.
const UNMUTE_TIMEOUT: Duration = Duration::from_secs(6);
/// Bursts continue this long after measured time, so that its end is not a burst's end.
const OVERRUN: Duration = Duration::from_millis(100);
/// The share of a group's talker time that phase delays may take before it is made up.
const MAX_PHASE_DELAY_SHARE: f64 = 0.005;

#[derive(Clone, Copy)]
struct Burst {
    channel_index: usize,
    start: HarnessTime,
    end: HarnessTime,
}

#[derive(Default)]
struct GroupSchedule {
    /// (virtual time, channel index), for weighted fair queueing by `talker_share`.
    channel_order: BTreeSet<(u64, usize)>,
    active_count: usize,
    /// Talker time up to `updated_at`, in the warm-up or else in measured time.
    elapsed_us: u64,
    /// The part of measured `elapsed_us` in which bursts waited for their frame phases.
    phase_delay_us: u64,
    max_phase_delay_us: u64,
    updated_at: HarnessTime,
    /// Measured talker time, including the rest of the bursts in progress.
    committed_us: u64,
}

pub(super) struct TalkSchedule {
    rng: SeededRng,
    warm_up_start: HarnessTime,
    groups: Vec<GroupSchedule>,
    /// Indexed by channel.
    talker_counts: Vec<usize>,
    /// Indexed by user, like the fields below.
    bursts: Vec<Option<Burst>>,
    pause_ends: Vec<HarnessTime>,
    /// The group that needs this user for at least half of the time; other groups prefer others.
    reserved_groups: Vec<Option<usize>>,
}

impl TalkSchedule {
    pub fn new(scenario: &Scenario, population: &Population, warm_up_start: HarnessTime) -> Self {
        let mut rng = create_rng(scenario.seed, "talk", 0);
        let create_group = |group: &ChannelGroup| {
            // A group with no spare talker cannot make time up. Its phases take a random walk instead.
            let capacity: f64 = group.compute_talker_capacities().iter().sum();
            let divisor = if group.active_talkers < capacity { 1 } else { 20 };
            GroupSchedule { max_phase_delay_us: FRAME_US / divisor, ..GroupSchedule::default() }
        };
        let mut groups: Vec<_> = scenario.channel_groups.iter().map(create_group).collect();
        let mut reserved_groups = vec![None; population.online_count];
        for (channel_index, channel) in population.channels.iter().enumerate() {
            let median_s = scenario.channel_groups[channel.group_index].spurt_median_s;
            let offset_us = rng.random::<f64>() * median_s.min(scenario.duration_s) * 1e6;
            let virtual_time = (offset_us / channel.talker_share) as u64;
            groups[channel.group_index].channel_order.insert((virtual_time, channel_index));
            let speakers = channel.members.iter().filter(|member| member.can_speak);
            if 2.0 * channel.talker_share >= speakers.clone().count() as f64 {
                speakers.for_each(|member| {
                    reserved_groups[member.user_index] = Some(channel.group_index)
                });
            }
        }
        Self {
            rng,
            warm_up_start,
            groups,
            talker_counts: vec![0; population.channels.len()],
            bursts: vec![None; population.online_count],
            pause_ends: vec![HarnessTime(0); population.online_count],
            reserved_groups,
        }
    }

    /// Returns the index of the channel on which the user talks.
    pub fn get_channel(&self, user_index: usize) -> Option<usize> {
        self.bursts[user_index].map(|burst| burst.channel_index)
    }
}

impl ScenarioScheduler {
    /// Schedules the bursts that are in progress when the warm-up begins.
    pub(super) fn schedule_initial_bursts(&mut self, now: HarnessTime) {
        for (group_index, group) in self.history.scenario.channel_groups.iter().enumerate() {
            for _ in 0..group.active_talkers as usize {
                let last_start = self.talk.warm_up_start - OVERRUN;
                let start = HarnessTime(self.talk.rng.random_range(now.0..last_start.0));
                self.tasks.push(start, Task::StartInitialBurst { group_index });
            }
            self.tasks.push(self.talk.warm_up_start, Task::PollGroup { group_index });
        }
    }

    pub(super) fn poll_group(&mut self, now: HarnessTime, group_index: usize) {
        self.fill_group(now, group_index);
        if now < self.history.measured.end {
            self.tasks.push(now + POLL_PERIOD, Task::PollGroup { group_index });
        }
    }

    /// Ends the user's burst if its scheduled end is `now`.
    pub(super) fn complete_burst(&mut self, now: HarnessTime, user_index: usize) {
        if self.talk.bursts[user_index].is_some_and(|burst| burst.end == now) {
            self.replace_burst(now, user_index);
        }
    }

    pub(super) fn cancel_burst(&mut self, now: HarnessTime, user_index: usize) {
        if self.talk.bursts[user_index].is_some() {
            self.send_headset_command(user_index, HeadsetCommand::CancelBurst);
            self.replace_burst(now, user_index);
        }
    }

    fn replace_burst(&mut self, now: HarnessTime, user_index: usize) {
        let Some(burst) = self.talk.bursts[user_index].take() else { return };
        let group_index = self.history.population.channels[burst.channel_index].group_index;
        let cut_us = self.measure_overlap(now.max(burst.start), burst.end);
        let group = self.update_group(now, group_index);
        group.active_count -= 1;
        group.committed_us = group.committed_us.saturating_sub(cut_us);
        self.talk.talker_counts[burst.channel_index] -= 1;
        self.talk.pause_ends[user_index] = now + PAUSE;
        self.fill_group(now, group_index);
    }

    /// Returns the microseconds of `start..end` that are in measured time.
    fn measure_overlap(&self, start: HarnessTime, end: HarnessTime) -> u64 {
        let overlap = self.history.measured.intersect(Interval::new(start, end));
        overlap.map_or(0, |overlap| overlap.end.micros_since(overlap.start))
    }

    /// Returns the start of the warm-up or of measured time, whichever contains `now`.
    fn get_period_start(&self, now: HarnessTime) -> HarnessTime {
        let measured = self.history.measured;
        if now < measured.start { self.talk.warm_up_start } else { measured.start }
    }

    fn update_group(&mut self, now: HarnessTime, group_index: usize) -> &mut GroupSchedule {
        let period_start = self.get_period_start(now);
        let group = &mut self.talk.groups[group_index];
        if group.updated_at < period_start {
            (group.elapsed_us, group.updated_at) = (0, period_start);
        }
        let step_us = now.micros_since(group.updated_at);
        group.elapsed_us += step_us * group.active_count as u64;
        group.updated_at = group.updated_at.max(now);
        group
    }

    /// Starts bursts until the group talks at the rate that its remaining time requires.
    fn fill_group(&mut self, now: HarnessTime, group_index: usize) {
        let measured = self.history.measured;
        if now < self.talk.warm_up_start || now >= measured.end {
            return;
        }
        let target = self.history.scenario.channel_groups[group_index].active_talkers;
        let budget_us = self.compute_budget_us(group_index) as f64;
        let expected_us = target * now.micros_since(self.get_period_start(now)) as f64;
        let group = self.update_group(now, group_index);
        let excess_delay_us = group.phase_delay_us as f64 - MAX_PHASE_DELAY_SHARE * budget_us;
        let deficit_us = expected_us - group.elapsed_us as f64 + excess_delay_us.max(0.0);
        let required = target + deficit_us / measured.end.micros_since(now) as f64;
        let rounded = if deficit_us > 0.0 { required.ceil() } else { required.floor() };
        let is_behind = deficit_us > 0.005 * budget_us;
        while (self.talk.groups[group_index].active_count as f64) < rounded.min(1.5 * target + 1.0)
        {
            if !(self.start_burst(now, group_index, false)
                || is_behind && self.start_burst(now, group_index, true))
            {
                break;
            }
        }
    }

    fn compute_budget_us(&self, group_index: usize) -> u64 {
        let scenario = &self.history.scenario;
        (scenario.channel_groups[group_index].active_talkers * scenario.duration_s * 1e6) as u64
    }

    /// Returns false if the group's time is used up, or if it has no free talker.
    pub(super) fn start_burst(
        &mut self,
        now: HarnessTime,
        group_index: usize,
        is_behind: bool,
    ) -> bool {
        let group = &self.talk.groups[group_index];
        let available_us = self.compute_budget_us(group_index).saturating_sub(group.committed_us);
        if available_us < FRAME_US {
            return false;
        }
        let random_index = self.talk.rng.random::<u32>() as usize;
        let selection = group.channel_order.iter().find_map(|&(virtual_time, channel_index)| {
            let candidates = self.find_free_speakers(now, channel_index, is_behind);
            let user_index = candidates[random_index.checked_rem(candidates.len())?];
            Some((virtual_time, channel_index, user_index))
        });
        let Some((virtual_time, channel_index, user_index)) = selection else { return false };

        // Without the delay, a burst would inherit the frame phase of the one that it replaces.
        let start = HarnessTime(now.0 + self.talk.rng.random_range(0..group.max_phase_delay_us));
        let mut length_us = self.draw_burst_length(start, group_index);
        if self.measure_overlap(start, HarnessTime(start.0 + length_us)) > available_us + FRAME_US {
            length_us = self.history.measured.start.micros_since(start) + available_us;
        }
        let frame_count = ((length_us + FRAME_US / 2) / FRAME_US).max(1) as u32;
        let end = start + FRAME * frame_count;
        let spec = &self.history.population.channels[channel_index];
        let (channel, cost) = (spec.id, (end.micros_since(now) as f64 / spec.talker_share) as u64);
        let measured_us = self.measure_overlap(start, end);
        let phase_delay_us = self.measure_overlap(now, start);
        let group = self.update_group(now, group_index);
        group.channel_order.remove(&(virtual_time, channel_index));
        group.channel_order.insert((virtual_time.saturating_add(cost), channel_index));
        group.active_count += 1;
        group.committed_us += measured_us;
        group.phase_delay_us += phase_delay_us;
        self.talk.talker_counts[channel_index] += 1;
        self.talk.bursts[user_index] = Some(Burst { channel_index, start, end });
        self.tasks.push(end, Task::CompleteBurst { user_index });
        let command = HeadsetCommand::StartBurst { channel, start, frame_count };
        self.send_headset_command(user_index, command);
        true
    }

    fn find_free_speakers(
        &self,
        now: HarnessTime,
        channel_index: usize,
        is_behind: bool,
    ) -> Vec<usize> {
        let group_index = self.history.population.channels[channel_index].group_index;
        let max_overlap = self.history.scenario.channel_groups[group_index].max_overlap;
        if self.talk.talker_counts[channel_index] >= max_overlap {
            return Vec::new();
        }
        let is_free = |&user_index: &usize| {
            let user = &self.roster.users[user_index];
            let is_preferred = self.talk.pause_ends[user_index] <= now
                && self.talk.reserved_groups[user_index].is_none_or(|index| index == group_index);
            self.talk.bursts[user_index].is_none()
                && user.muted_until.is_none_or(|time| is_behind && now >= time + UNMUTE_TIMEOUT)
                && user.ready_at <= now
                && (is_preferred || is_behind)
        };
        self.roster.iter_speakers(channel_index).filter(is_free).collect()
    }

    /// Before the warm-up, returns the residual length of a burst that is in progress at its start.
    fn draw_burst_length(&mut self, now: HarnessTime, group_index: usize) -> u64 {
        let (scenario, measured) = (&self.history.scenario, self.history.measured);
        let (group, rng) = (&scenario.channel_groups[group_index], &mut self.talk.rng);
        let lengths = LogNormal::new(group.spurt_median_s, group.spurt_p99_s);
        let (length_s, remaining_fraction) = if now < self.talk.warm_up_start {
            (lengths.to_length_biased().draw_sample(rng), rng.random())
        } else {
            (lengths.draw_sample(rng), 1.0)
        };
        let mut end = measured.end + OVERRUN;
        if length_s < scenario.duration_s {
            end = end.min(
                now.max(self.talk.warm_up_start + FRAME).add_seconds(length_s * remaining_fraction),
            );
        }
        end.micros_since(now)
    }
}
