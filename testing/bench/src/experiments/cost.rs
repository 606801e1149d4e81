//! CPU time per pair at the port's load. The servers alternate, one run each per round.

use std::collections::BTreeMap;
use std::sync::Arc;

use nix::sys::signal::Signal;

use super::Options;
use super::summary::{Summary, format_spread};
use crate::measurement::Measurement;
use crate::servers::ServerKind::{self, Bare, Mumble, Relay, RelayAfXdp};
use crate::session::{BenchmarkSession, Testbed};
use crate::workload::{Class, Shape, Workload};

type Runs = BTreeMap<(Shape, ServerKind), Vec<Measurement>>;

pub fn measure_cost(
    testbed: &Testbed,
    options: &Options,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    let mut runs = Runs::new();
    for &shape in &options.workloads {
        let mut kinds = options.servers.clone();
        kinds.retain(|kind| match shape {
            Shape::Dispatch => true,
            Shape::Teams => [Mumble, Bare, Relay, RelayAfXdp].contains(kind),
            Shape::Mix => [Mumble, Bare, Relay].contains(kind),
            Shape::Terminal => *kind == Relay,
        });
        measure_rounds(testbed, options, shape, &kinds, &mut runs)?;
        let costs = kinds.iter().map(|&kind| {
            let costs = runs[&(shape, kind)].iter().map(Measurement::get_cpu_us_per_pair);
            format!("{kind:?} {}", format_spread(costs))
        });
        summary.add_figure(format!("{shape:?} us/pair: {}", costs.collect::<Vec<_>>().join(", ")));
    }
    add_targets(&runs, summary);
    Ok(())
}

fn measure_rounds(
    testbed: &Testbed,
    options: &Options,
    shape: Shape,
    kinds: &[ServerKind],
    runs: &mut Runs,
) -> anyhow::Result<()> {
    let workload = Arc::new(Workload::new(shape, 1));
    let talker_count = options.talkers.unwrap_or(workload.default_talker_count);
    // Mumble takes a minute to accept its clients, so it is suspended between its runs.
    let mut suspended_mumble: Option<BenchmarkSession> = None;
    for &kind in (0..options.runs).flat_map(|_| kinds) {
        println!("Cost: {shape:?}, {kind:?}");
        let session = match suspended_mumble.take_if(|_| kind == Mumble) {
            Some(session) => session,
            None => {
                let server = kind.start_server(testbed, &workload, options.get_site_config())?;
                BenchmarkSession::connect(testbed, server, &workload)?
            }
        };
        session.signal_server(Signal::SIGCONT)?;
        session.warm_up()?;
        let run = session.measure_run(talker_count, options.get_run_duration())?;
        runs.entry((shape, kind)).or_default().push(run);
        if kind == Mumble {
            suspended_mumble.insert(session).signal_server(Signal::SIGSTOP)?;
        }
    }
    Ok(())
}

fn add_targets(runs: &Runs, summary: &mut Summary) {
    let iter_runs = |shape, kind| runs.get(&(shape, kind)).into_iter().flatten();
    type GetCost = fn(&Measurement) -> f64;
    let [total, process, voice]: [(_, GetCost); 3] = [
        ("total", Measurement::get_cpu_us_per_pair),
        ("process", Measurement::get_process_us_per_pair),
        ("voice", Measurement::get_voice_us_per_pair),
    ];
    let like_costs = &[(total, total), (process, process)][..];
    for (shape, kind, reference, costs, max_ratio) in [
        (Shape::Teams, Relay, Mumble, like_costs, 0.333),
        (Shape::Teams, Relay, Mumble, &[(process, voice)], 0.75),
        (Shape::Teams, Relay, Bare, like_costs, 1.4),
        (Shape::Dispatch, Relay, Bare, like_costs, 1.2),
        (Shape::Dispatch, RelayAfXdp, Mumble, like_costs, 0.5),
    ] {
        for ((cost, get_cost), (reference_cost, get_reference_cost)) in costs {
            let ratios = (iter_runs(shape, kind).zip(iter_runs(shape, reference)))
                .map(|(run, reference)| get_cost(run) / get_reference_cost(reference));
            let name = format!("CPU, {shape:?}, {kind:?} {cost}/{reference:?} {reference_cost}");
            summary.add_target(&name, ..=max_ratio, ratios);
        }
    }
    for shape in [Shape::Terminal, Shape::Mix] {
        let delays = iter_runs(shape, Relay).map(|run| run.get_delay_ms(Class::Team, 0.99));
        summary.add_target(&format!("{shape:?}, crews, p99 ms"), ..=1.0, delays);
        let delays = iter_runs(shape, Relay).filter_map(Measurement::get_last_listener_p99_ms);
        summary.add_target(&format!("{shape:?}, last listener, p99 ms"), ..=3.0, delays);
    }
    let sizes = iter_runs(Shape::Teams, Relay).filter_map(|run| Some(run.peak_memory_mb? as f64));
    summary.add_target("Memory, MB", ..=120.0, sizes);
}
