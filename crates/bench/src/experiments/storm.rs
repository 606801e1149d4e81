//! 2,500 headsets connect at once to two relays that already carry the port's teams.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Options, format_spread};
use crate::fleet::Fleet;
use crate::servers::Server;
use crate::servers::relay::RelaySite;
use crate::session::{Session, Testbed};
use crate::workload::{Shape, Workload};

pub fn measure_storm(testbed: &Testbed, options: &Options) -> anyhow::Result<Vec<String>> {
    println!("Storm");
    let workload = Arc::new(Workload::new(Shape::Teams, 2));
    let spawn_fleet =
        |clients| Fleet::spawn(clients, &workload, testbed.clock, testbed.client_cpus.0.len());
    let mut durations = Vec::new();
    for _ in 0..options.runs {
        let server = RelaySite::start(testbed, &workload, options.get_site_config())?;
        let participants = server.create_participants(workload.count_clients())?;
        let mut clients: Vec<_> = participants.into_iter().enumerate().collect();
        let new_clients = spawn_fleet(clients.split_off(clients.len() / 2))?;
        let session = Session {
            testbed,
            server: &server,
            workload: workload.clone(),
            fleet: spawn_fleet(clients)?,
        };
        session.fleet.connect_clients(Duration::from_secs(3))?;
        // These talkers and their listeners are all in the first half of the population.
        let talker_count = workload.default_talker_count / 2;
        session.measure_run_during(talker_count, options.get_run_duration(), || {
            let start_time = Instant::now();
            new_clients.connect_clients(Duration::ZERO)?;
            durations.push(start_time.elapsed().as_secs_f64());
            Ok(())
        })?;
    }
    Ok(vec![format!("Storm: all ready on both relays after {} s", format_spread(durations))])
}
