//! Rejects impossible values, naming the key.

use std::fmt::Debug;
use std::ops::RangeInclusive;

use quayvox_protocol::datagram::MAX_CLOCK_DRIFT_PPM;

use super::{
    AccessPointConfig, ChannelGroup, Event, EventAction, LinkConfig, LinkKind, NodeRole, Scenario,
    ScenarioError,
};

const MAX_SECONDS: f64 = 7.0 * 86_400.0;
const MAX_MILLISECONDS: f64 = 60_000.0;
const MAX_USERS: usize = 1_000_000;
const MAX_SKEW: f64 = 10.0;
/// The limit of an event's `count` times its number of repetitions.
const MAX_EVENT_TARGETS: usize = 2_000_000;

type Validation = Result<(), ScenarioError>;

/// The path of a TOML table, with its trailing dot.
struct Section(String);

impl Section {
    fn require(
        &self,
        is_valid: bool,
        key: &str,
        requirement: &str,
        value: impl Debug,
    ) -> Validation {
        if is_valid {
            return Ok(());
        }
        Err(ScenarioError::InvalidValue {
            key: format!("{}{key}", self.0),
            requirement: requirement.to_owned(),
            value: format!("{value:?}"),
        })
    }

    fn check_range<T: PartialOrd + Debug>(
        &self,
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Validation {
        self.require(range.contains(&value), key, &format!("in {range:?}"), value)
    }

    fn check_seconds(&self, key: &str, value: f64) -> Validation {
        self.check_range(key, value, 0.0..=MAX_SECONDS)
    }

    fn check_access_points(&self, config: AccessPointConfig) -> Validation {
        let mean_size = config.headsets_per_access_point;
        self.check_range("headsets_per_access_point", mean_size, 1.0..=MAX_USERS as f64)?;
        self.check_range("size_skew", config.size_skew, 0.0..=MAX_SKEW)?;
        self.check_range("mcs[0]", config.mcs[0], 0..=7)?;
        self.check_range("mcs[1]", config.mcs[1], config.mcs[0]..=7)?;
        self.check_range("frame_error_percent", config.frame_error_percent, 0.0..=100.0)?;
        self.check_range("bulk_upload_percent", config.bulk_upload_percent, 0.0..=100.0)?;
        self.check_range("weak_headset_percent", config.weak_headset_percent, 0.0..=100.0)?;
        self.check_range("hidden_groups", config.hidden_groups, 1..=64)?;
        self.check_range(
            "power_save_timeout_ms",
            config.power_save_timeout_ms,
            0.0..=MAX_MILLISECONDS,
        )?;
        self.check_range("dtim_period", config.dtim_period, 1..=255)
    }

    fn check_link(&self, kind: LinkKind, link: LinkConfig) -> Validation {
        if link.capacity_mbit_s != 0.0 {
            let (key, value) = ("capacity_mbit_s", link.capacity_mbit_s);
            self.require(kind == LinkKind::Wan, key, "0 except on the WAN", value)?;
            self.check_range(key, value, 0.001..=1e6)?;
        }
        self.check_range("queue_ms", link.queue_ms, 0.0..=MAX_MILLISECONDS)?;
        let [late_minimum, late_maximum] = link.late_extra_ms;
        self.check_range("loss_percent", link.loss_percent, 0.0..=100.0)?;
        self.check_range("late_percent", link.late_percent, 0.0..=100.0)?;
        self.check_range("duplicate_percent", link.duplicate_percent, 0.0..=100.0)?;
        self.check_range("loss_burst_ms", link.loss_burst_ms, 0.0..=MAX_MILLISECONDS)?;
        self.check_range("late_extra_ms[0]", late_minimum, 0.0..=MAX_MILLISECONDS)?;
        self.check_range("late_extra_ms[1]", late_maximum, late_minimum..=MAX_MILLISECONDS)?;
        self.check_range("delay_median_ms", link.delay_median_ms, 0.0..=MAX_MILLISECONDS)?;
        if link.delay_p99_ms == 0.0 {
            return Ok(());
        }
        let median_ms = link.delay_median_ms;
        self.check_range("delay_p99_ms", link.delay_p99_ms, median_ms..=MAX_MILLISECONDS)?;
        self.require(median_ms > 0.0, "delay_median_ms", "positive if delay_p99_ms is", median_ms)
    }
}

impl Scenario {
    pub fn validate(&self) -> Result<(), ScenarioError> {
        let root = Section(String::new());
        root.check_range("seed", self.seed, 0..=i64::MAX as u64)?;
        root.check_range("duration_s", self.duration_s, 0.1..=MAX_SECONDS)?;
        root.check_seconds("warm_up_s", self.warm_up_s)?;
        if self.liveness_s != 0.0 {
            root.check_range("liveness_s", self.liveness_s, 1.0..=self.duration_s)?;
        }
        root.check_range("liveness_on_time_percent", self.liveness_on_time_percent, 0.0..=100.0)?;
        root.check_range("cluster.sites", self.cluster.sites, 1..=200)?;
        root.check_range("cluster.relays_per_site", self.cluster.relays_per_site, 1..=1000)?;
        root.check_range("cluster.recorders_per_site", self.cluster.recorders_per_site, 0..=10)?;
        if self.cluster.cpu_percent != 0.0 {
            root.check_range("cluster.cpu_percent", self.cluster.cpu_percent, 0.1..=6400.0)?;
        }
        root.check_range(
            "cluster.active_relays_per_site",
            self.cluster.active_relays_per_site as usize,
            0..=self.cluster.relays_per_site,
        )?;
        let timeouts = 1..=quayvox_routing::MAX_ESCALATION_TIMEOUT_S as usize;
        let timeout_s = self.cluster.escalation_timeout_s as usize;
        root.check_range("cluster.escalation_timeout_s", timeout_s, timeouts)?;
        root.check_range("cluster.rooms_per_site", self.cluster.rooms_per_site, 1..=1000)?;
        root.check_range("cluster.control_nodes", self.cluster.control_nodes, 1..=9)?;
        self.validate_population()?;
        Section("network.wifi.".into()).check_link(LinkKind::Wifi, self.network.wifi)?;
        Section("network.wan.".into()).check_link(LinkKind::Wan, self.network.wan)?;
        if let Some(config) = self.network.access_points {
            Section("network.access_points.".into()).check_access_points(config)?;
        }
        if let Some(config) = self.network.cellular {
            let section = Section("network.cellular.".into());
            section.check_range("headset_percent", config.headset_percent, 0.0..=100.0)?;
            section.check_link(LinkKind::Cellular, config.link)?;
        }
        root.check_range("the number of channel_groups", self.channel_groups.len(), 1..=64)?;
        for (index, group) in self.channel_groups.iter().enumerate() {
            self.validate_group(index, group)?;
        }
        if let Some(faults) = self.random_faults {
            root.check_range("random_faults.mean_gap_s", faults.mean_gap_s, 0.1..=MAX_SECONDS)?;
            root.check_range("random_faults.max_for_s", faults.max_for_s, 0.1..=MAX_SECONDS)?;
            let available_s = self.duration_s - self.liveness_s;
            root.check_range("random_faults.recovery_s", faults.recovery_s, 0.0..=available_s)?;
        }
        self.events.iter().enumerate().try_for_each(|(index, event)| {
            self.validate_event(&Section(format!("events[{index}].")), event)
        })
    }

    fn validate_population(&self) -> Validation {
        let (section, population) = (Section("population.".into()), self.population);
        let enrolled_count = population.enrolled_users;
        section.check_range("enrolled_users", enrolled_count, 2..=MAX_USERS)?;
        section.check_range("online_users", population.online_users, 2..=enrolled_count)?;
        section.check_range(
            "second_headset_percent",
            population.second_headset_percent,
            0.0..=100.0,
        )?;
        section.check_range("page_percent", population.page_percent, 0.0..=100.0)?;
        section.check_range("guest_percent", population.guest_percent, 0.0..=100.0)?;
        section.check_range("line_percent", population.line_percent, 0.0..=100.0)?;
        section.check_range("site_skew", population.site_skew, 0.0..=MAX_SKEW)?;
        section.check_range(
            "clock_drift_ppm",
            population.clock_drift_ppm,
            0.0..=MAX_CLOCK_DRIFT_PPM as f64,
        )?;
        section.check_range("device_delay_ms", population.device_delay_ms, 0.0..=200.0)?;
        let slow = population.slow_devices;
        for (key, value) in [
            ("slow_devices.user_percent", slow.user_percent),
            ("slow_devices.microphone_delay_ms", slow.microphone_delay_ms),
            ("slow_devices.earpiece_delay_ms", slow.earpiece_delay_ms),
        ] {
            section.check_range(key, value, 0.0..=100.0)?;
        }
        let is_valid_tick = [1.0, 2.0, 2.5, 5.0, 10.0, 20.0].contains(&population.mix_tick_ms);
        section.require(
            is_valid_tick,
            "mix_tick_ms",
            "1, 2, 2.5, 5, 10 or 20",
            population.mix_tick_ms,
        )
    }

    fn validate_group(&self, index: usize, group: &ChannelGroup) -> Validation {
        let section = Section(format!("channel_groups[{index}]."));
        let online_count = self.population.online_users;
        section.require(
            self.find_group(&group.name) == Some(index),
            "name",
            "unique",
            &group.name,
        )?;
        section.check_range("channel_count", group.channel_count, 1..=online_count / 2)?;
        let member_range = 2 * group.channel_count..=online_count;
        section.check_range("member_count", group.member_count, member_range)?;
        section.check_range("size_skew", group.size_skew, 0.0..=MAX_SKEW)?;
        section.check_range("activity_skew", group.activity_skew, 0.0..=MAX_SKEW)?;
        section.check_range("cross_site_percent", group.cross_site_percent, 0.0..=100.0)?;
        section.check_range("max_overlap", group.max_overlap, 1..=MAX_USERS)?;
        section.check_range("spurt_median_s", group.spurt_median_s, 0.02..=f64::MAX)?;
        section.check_range("spurt_p99_s", group.spurt_p99_s, group.spurt_median_s..=f64::MAX)?;
        let capacity = group.compute_talker_capacities().iter().sum();
        section.check_range("active_talkers", group.active_talkers, 0.0..=capacity)
    }

    fn validate_event(&self, section: &Section, event: &Event) -> Validation {
        use EventAction::*;
        let requirement = format!("at least 0 and less than duration_s ({})", self.duration_s);
        let is_in_run = (0.0..self.duration_s).contains(&event.at_s);
        section.require(is_in_run, "at_s", &requirement, event.at_s)?;
        if let Some(period_s) = event.repeat_every_s {
            section.check_range("repeat_every_s", period_s, self.duration_s / 1e5..=f64::MAX)?;
        }
        let max_count = MAX_EVENT_TARGETS / event.count_occurrences(self.duration_s).max(1);
        let check_control_count =
            |count| section.check_range("count", count, 1..=self.cluster.control_nodes);
        let (site, for_s) = match event.action {
            MoveUsers { ref group, count, over_s, batch_size } => {
                let has_destination = self
                    .find_group(group)
                    .is_some_and(|index| self.channel_groups[index].channel_count > 1);
                let requirement = "the name of a group with at least 2 channels";
                section.require(has_destination, "group", requirement, group)?;
                section.check_range("count", count, 0..=max_count)?;
                section.check_range("batch_size", batch_size, 1..=10_000)?;
                return section.check_seconds("over_s", over_s);
            }
            MuteUsers(users)
            | RestartHeadsets(users)
            | RoamHeadsets(users)
            | RaiseEmergencies(users)
            | FailDevices(users) => {
                section.check_range("count", users.count, 0..=max_count)?;
                section.check_seconds("over_s", users.over_s)?;
                (users.site, Some(users.for_s))
            }
            Evacuate { site, for_s, speech_s, .. } => {
                section.check_range("speech_s", speech_s, 0.0..=45.0)?;
                (Some(site), Some(for_s))
            }
            SizeSite { site, count } => {
                section.check_range("count", count as usize, 1..=self.cluster.relays_per_site)?;
                (Some(site), None)
            }
            ApplyBatch { count } => {
                let offline_count = self.population.enrolled_users - self.population.online_users;
                let requirement = format!("in 1..={offline_count}, the number of offline users");
                return section.require(
                    (1..=offline_count).contains(&count),
                    "count",
                    &requirement,
                    count,
                );
            }
            SetNetwork { link, site, for_s, keys } => {
                let is_present = link != LinkKind::Cellular || self.network.cellular.is_some();
                section.require(
                    is_present,
                    "link",
                    "wifi or wan without [network.cellular]",
                    link,
                )?;
                let base = self.network.get_link(link);
                // A median above the inherited delay_p99_ms gives a constant delay.
                section
                    .check_link(link, keys.apply_to(LinkConfig { delay_p99_ms: 0.0, ..base }))?;
                (site, Some(for_s))
            }
            KillRelay { site, for_s, .. }
            | KillRoom { site, for_s, .. }
            | DrainRelay { site, for_s } => (Some(site), for_s),
            SlowRelay { site, for_s, pause_ms, period_ms } => {
                section.check_range("period_ms", period_ms, 1.0..=MAX_MILLISECONDS)?;
                section.check_range("pause_ms", pause_ms, 0.0..=period_ms)?;
                (Some(site), Some(for_s))
            }
            StallRelays { stalled_percent, mean_stall_ms, for_s } => {
                section.check_range("stalled_percent", stalled_percent, 0.0..=90.0)?;
                section.check_range("mean_stall_ms", mean_stall_ms, 1.0..=100.0)?;
                (None, Some(for_s))
            }
            PartitionSites { site, other_site, for_s } => {
                section.check_range("other_site", other_site, 0..=self.cluster.sites - 1)?;
                section.require(
                    other_site != site,
                    "other_site",
                    "different from site",
                    other_site,
                )?;
                (Some(site), Some(for_s))
            }
            LossyRelay { site, loss_percent, for_s } => {
                section.check_range("loss_percent", loss_percent, 0.0..=100.0)?;
                (Some(site), Some(for_s))
            }
            PauseRelay { site, for_s }
            | FloodAccessPoints { site, for_s, .. }
            | SplitSite { site, for_s }
            | PartitionSite { site, for_s, .. }
            | IsolateRelay { site, for_s, .. } => (Some(site), Some(for_s)),
            KillControl { count, for_s, .. } => {
                check_control_count(count).map(|()| (None, for_s))?
            }
            PauseControl { count, for_s } => {
                check_control_count(count).map(|()| (None, Some(for_s)))?
            }
            RollingRestart { role, over_s, for_s } => {
                section.check_seconds("over_s", over_s)?;
                let turn_s = over_s / self.count_nodes(role) as f64;
                return section.check_range("for_s", for_s, 0.0..=turn_s);
            }
            SlowDisk { site, count, for_s, delay_ms } => {
                section.check_range("delay_ms", delay_ms, 0.0..=MAX_MILLISECONDS)?;
                check_control_count(count).map(|()| (site, Some(for_s)))?
            }
            FullDisk { site, count, for_s } | TornWrite { site, count, for_s } => {
                check_control_count(count).map(|()| (site, Some(for_s)))?
            }
            StepWallClock { site, count, step_s } => {
                section.check_range("step_s", step_s, -1e9..=1e9)?;
                check_control_count(count).map(|()| (site, None))?
            }
        };
        section.check_range("site", site.unwrap_or(0), 0..=self.cluster.sites - 1)?;
        section.check_seconds("for_s", for_s.unwrap_or(0.0))
    }

    pub(super) fn count_nodes(&self, role: Option<NodeRole>) -> usize {
        let relay_count = self.cluster.sites * self.cluster.relays_per_site;
        match role {
            Some(NodeRole::Control) => self.cluster.control_nodes,
            Some(NodeRole::Bridge) => 0,
            Some(NodeRole::Relay) => relay_count,
            Some(NodeRole::Recorder) => self.cluster.sites * self.cluster.recorders_per_site,
            None => {
                relay_count
                    + self.cluster.control_nodes
                    + self.count_nodes(Some(NodeRole::Recorder))
            }
        }
    }
}
