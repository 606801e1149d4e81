//! CPU time per pair at the port's load.

use std::sync::Arc;

use super::{Options, format_spread};
use crate::session::{Session, Testbed};
use crate::workload::Workload;

pub fn measure_cost(testbed: &Testbed, options: &Options) -> anyhow::Result<Vec<String>> {
    let mut summary = Vec::new();
    for &shape in &options.workloads {
        let workload = Arc::new(Workload::new(shape, 1));
        let talker_count = options.talkers.unwrap_or(workload.default_talker_count);
        for kind in &options.servers {
            println!("Cost: {shape:?}, {kind:?}");
            let server = kind.start_server(testbed, &workload, options.get_site_config())?;
            let session = Session::connect(testbed, &*server, &workload)?;
            let runs = (0..options.runs)
                .map(|_| session.measure_run(talker_count, options.get_run_duration()));
            let runs = runs.collect::<anyhow::Result<Vec<_>>>()?;
            let [total, process] = [0, 1]
                .map(|index| format_spread(runs.iter().map(|run| run.get_cpu_per_pair()[index])));
            summary.push(format!("{shape:?}, {kind:?}: {total} us per pair, {process} in process"));
        }
    }
    Ok(summary)
}
