//! The cost of one move to a relay, as the number of enrolled users grows.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use quayvox_routing::Operation;

use super::Options;
use super::summary::{Summary, format_spread};
use crate::servers::relay::{RelaySite, format_channel_name};
use crate::session::{BenchmarkSession, Testbed};
use crate::workload::{Class, Shape, Workload};

const MOVE_INTERVAL: Duration = Duration::from_millis(5);
const USERS_PER_CHANNEL: usize = 15;

pub fn measure_moves(
    testbed: &Testbed,
    options: &Options,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    let mut delays_ms = Vec::new();
    let mut measure = |enrolled_count| {
        println!(
            "Moves: {enrolled_count} users; runs alternate between no moves and one per {MOVE_INTERVAL:?}"
        );
        measure_move_costs(testbed, options, enrolled_count, &mut delays_ms)
    };
    let costs = [measure(9_000)?, measure(90_000)?];
    let ratios = costs[0].iter().zip(&costs[1]).map(|(small, large)| large / small);
    summary.add_target("Move, 90,000/9,000 users", ..=2.0, ratios);
    summary.add_target("Forwarding during moves, p99 ms", ..=1.0, delays_ms);
    summary.add_figure(format!("Move, us: {}", costs.map(format_spread).join(", ")));
    Ok(())
}

/// Returns the microseconds per move of each run, and appends its p99 delay to `delays_ms`.
fn measure_move_costs(
    testbed: &Testbed,
    options: &Options,
    enrolled_count: usize,
    delays_ms: &mut Vec<f64>,
) -> anyhow::Result<Vec<f64>> {
    let workload = Arc::new(Workload::new(Shape::Teams, 1));
    let server = Rc::new(RelaySite::start(testbed, &workload, options.get_site_config())?);
    let team_count = workload.channels.len();
    let mut movers = enrol_offline_users(&server, &workload, enrolled_count)?;
    let session = BenchmarkSession::connect(testbed, server.clone(), &workload)?;
    session.warm_up()?;

    // Moving an offline user changes the views of two talking teams, and no expected delivery.
    let mut move_user = || {
        let index = rand::random_range(0..movers.len());
        let (user, channel) = &mut movers[index];
        let source =
            std::mem::replace(channel, (*channel + rand::random_range(1..team_count)) % team_count);
        let [source, destination] = [source, *channel].map(format_channel_name);
        server.submit_operations(&[Operation::move_user(user, &source, &destination)])
    };
    let (talker_count, duration) = (workload.default_talker_count, options.get_run_duration());
    let mut costs = Vec::new();
    for _ in 0..options.runs {
        let start_time = server.read_coordinator_cpu_time()?;
        session.measure_run(talker_count, duration)?;
        let middle_time = server.read_coordinator_cpu_time()?;
        let mut move_count = 0;
        let run = session.measure_run_during(talker_count, duration, || {
            let first_time = testbed.clock.now();
            while testbed.clock.now() < first_time + duration.mul_f32(0.9) {
                move_user()?;
                move_count += 1;
                testbed.sleep_until(first_time + MOVE_INTERVAL * move_count);
            }
            Ok(())
        })?;
        delays_ms.push(run.get_delay_ms(Class::Team, 0.99));
        let added_time = (server.read_coordinator_cpu_time()? - middle_time)
            .saturating_sub(middle_time - start_time);
        costs.push(added_time.as_secs_f64() * 1e6 / f64::from(move_count));
    }
    Ok(costs)
}

/// Adds users and channels in the port's ratio. Returns one user of each team, with its index.
fn enrol_offline_users(
    server: &RelaySite,
    workload: &Workload,
    enrolled_count: usize,
) -> anyhow::Result<Vec<(String, usize)>> {
    let channel_count = enrolled_count / USERS_PER_CHANNEL;
    let new_channels = workload.channels.len()..channel_count;
    let mut operations: Vec<_> =
        new_channels.map(|index| Operation::add_channel(&format_channel_name(index))).collect();
    let create_user = |index| (format!("offline-{index}"), index % channel_count);
    let mut users: Vec<_> =
        (0..enrolled_count - workload.count_clients()).map(create_user).collect();
    for (user, channel) in &users {
        let channel = format_channel_name(*channel);
        operations
            .extend([Operation::add_user(user), Operation::join_channel(user, &channel, false)]);
    }
    server.submit_operations(&operations)?;
    users.truncate(workload.channels.len());
    Ok(users)
}
