//! Turns a small random scenario into one whose access points are full, and share two channels.

use rand::RngExt;

use super::{
    AccessPointConfig, ChannelGroup, Event, EventAction, LinkConfig, NetworkConfig, Scenario,
    UserEvent,
};
use crate::random::SeededRng;

/// A collapse leaves under 50% on time, and the collisions of a working cell cost a few points.
const MIN_ON_TIME_PERCENT: f64 = 85.0;

/// Call it before the random faults of `scenario` are drawn. They last `fault_phase_s`.
pub(super) fn crowd_access_points(
    scenario: &mut Scenario,
    fault_phase_s: f64,
    rng: &mut SeededRng,
) {
    let cell_size: usize = rng.random_range(24..=30);
    scenario.cluster.sites = scenario.cluster.sites.min(2);
    scenario.cluster.cpu_percent = 0.0;
    let user_count = cell_size * scenario.cluster.sites;
    let population = &mut scenario.population;
    population.enrolled_users += user_count - population.online_users;
    (population.online_users, population.second_headset_percent) = (user_count, 0.0);
    // A longer tick leaves no time for the access point's queue.
    population.mix_tick_ms = 2.5;
    let [team, dispatch] = &mut scenario.channel_groups[..] else {
        panic!("a small scenario has two channel groups")
    };
    let resize_group = |group: &ChannelGroup, channel_count, active_talkers| ChannelGroup {
        channel_count,
        active_talkers,
        member_count: user_count,
        cross_site_percent: 10.0,
        spurt_median_s: 2.0,
        ..group.clone()
    };
    *team = resize_group(team, user_count / 4, 0.158 * user_count as f64);
    *dispatch = ChannelGroup { cross_site_percent: 100.0, ..resize_group(dispatch, 2, 1.0) };
    let wifi = LinkConfig { delay_median_ms: 0.2, ..LinkConfig::default() };
    let access_points = Some(AccessPointConfig::new(cell_size as f64));
    scenario.network = NetworkConfig { wifi, access_points, cellular: None, ..scenario.network };

    let for_s = rng.random_range(0.5..fault_phase_s / 2.0);
    let whole_site = UserEvent { site: Some(0), count: cell_size, over_s: 0.0, for_s };
    let outage = if rng.random() {
        EventAction::RoamHeadsets(whole_site)
    } else {
        EventAction::RestartHeadsets(whole_site)
    };
    let moves =
        EventAction::MoveUsers { group: "dispatch".into(), count: 3, over_s: 0.8, batch_size: 1 };
    let events = [
        (rng.random_range(0.0..fault_phase_s / 2.0), outage),
        (scenario.duration_s - scenario.liveness_s - 3.0, moves),
    ];
    scenario.events.extend(events.map(|(at_s, action)| Event {
        at_s,
        repeat_every_s: None,
        action,
    }));
    scenario.liveness_on_time_percent = MIN_ON_TIME_PERCENT;
    // Slow devices cannot be on time in a full cell.
    scenario.population.slow_devices = Default::default();
}
