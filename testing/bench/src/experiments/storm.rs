//! 2,500 headsets connect at once to two relays that already carry the port's teams.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Options;
use super::summary::Summary;
use crate::client_pool::ClientPool;
use crate::servers::Server;
use crate::servers::relay::RelaySite;
use crate::session::{BenchmarkSession, Testbed};
use crate::workload::{Shape, Workload};

/// The run must outlast the storm.
const MIN_RUN_DURATION: Duration = Duration::from_secs(6);

pub fn measure_storm(
    testbed: &Testbed,
    options: &Options,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    println!("Storm");
    let workload = Arc::new(Workload::new(Shape::Teams, 2));
    // Connecting clients must not delay the talkers' threads.
    let (cpus, talker_cpu_count) = (&testbed.client_cpus, testbed.client_cpus.0.len().div_ceil(4));
    let talker_cpus = cpus.select(0, talker_cpu_count);
    let storm_cpus = cpus.select(talker_cpu_count, cpus.0.len() - talker_cpu_count);
    let spawn_client_pool =
        |clients, cpus| ClientPool::spawn(clients, &workload, testbed.clock, cpus);
    let mut durations = Vec::new();
    for _ in 0..options.runs {
        let server = RelaySite::start(testbed, &workload, options.get_site_config())?;
        let participants = server.create_participants(workload.count_clients())?;
        let mut clients: Vec<_> = participants.into_iter().enumerate().collect();
        let new_clients = spawn_client_pool(clients.split_off(clients.len() / 2), &storm_cpus)?;
        let session = BenchmarkSession {
            testbed,
            server: Rc::new(server),
            workload: workload.clone(),
            client_pool: spawn_client_pool(clients, &talker_cpus)?,
        };
        session.client_pool.connect_clients(Duration::from_secs(3))?;
        // These talkers and their listeners are all in the first half of the population.
        let talker_count = workload.default_talker_count / 2;
        session.measure_run_during(
            talker_count,
            options.get_run_duration().max(MIN_RUN_DURATION),
            || {
                let start_time = Instant::now();
                new_clients.connect_clients(Duration::ZERO)?;
                durations.push(start_time.elapsed().as_secs_f64());
                Ok(())
            },
        )?;
    }
    summary.add_target("Storm, s", ..=2.0, durations);
    Ok(())
}
