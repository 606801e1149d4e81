//! The highest load that one server sustains, and its behaviour at twice that load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::signal::Signal;

use super::Options;
use super::summary::Summary;
use crate::servers::ServerKind;
use crate::servers::relay::SiteConfig;
use crate::session::{BenchmarkSession, Testbed};
use crate::workload::{Class, Shape, Workload};

/// The p99 delay of a sustained load.
const MAX_DELAY: Duration = Duration::from_millis(10);
/// A dispatch listener hears several talkers, whose frames the relay holds this long at any load.
const MAX_HOLD: Duration = Duration::from_millis(12);
/// A level with at most this p99 delay is far from saturation, so the search does not repeat it.
const UNSATURATED_DELAY: Duration = Duration::from_millis(3);
/// Small, because after a deep overload headsets request more repair for half a minute.
const STEP_FACTOR: f64 = 1.12;
/// The search ends after this many consecutive levels have failed.
const MAX_FAILURE_COUNT: usize = 2;
/// Long enough for listeners to send NACKs.
const PAUSE_DURATION: Duration = Duration::from_millis(15);

pub fn measure_saturation(
    testbed: &Testbed,
    options: &Options,
    summary: &mut Summary,
) -> anyhow::Result<()> {
    let worker_count = options.workers.unwrap_or(testbed.server_cpus.0.len());
    let site = SiteConfig { relay_count: 1, worker_count, ..options.get_site_config() };
    for &shape in
        options.workloads.iter().filter(|shape| matches!(shape, Shape::Teams | Shape::Dispatch))
    {
        let (mut pair_rates, mut priority_percents) = (BTreeMap::new(), Vec::new());
        for &kind in &options.servers {
            // One population saturates Mumble, and more clients would only slow it down.
            let scale = match kind {
                ServerKind::Mumble => 1,
                ServerKind::Relay | ServerKind::RelayAfXdp => options.scale.into(),
                _ => continue,
            };
            println!("Saturation: {shape:?}, {kind:?}");
            let workload = Arc::new(Workload::new(shape, scale));
            let server = kind.start_server(testbed, &workload, site)?;
            let session = BenchmarkSession::connect(testbed, server, &workload)?;
            session.warm_up()?;
            let (talker_count, pair_rate) =
                find_sustained_level(&session, options, kind.is_relay())?;
            pair_rates.insert(kind, pair_rate / 1e3);
            if talker_count > 0 && kind.is_relay() {
                println!("  Half the sustained load, with a pause of {PAUSE_DURATION:?}:");
                let delay_ms = measure_pause_delay_ms(&session, talker_count.div_ceil(2), options)?;
                summary.add_figure(format!("{shape:?}, {kind:?}, paused: max {delay_ms:.0} ms"));
                println!("  Twice the sustained load:");
                let overload =
                    session.measure_run(2 * talker_count, options.get_saturation_duration())?;
                priority_percents.extend(overload.get_delivered_percent(Class::Priority));
            }
        }
        summary.add_figure(format!("{shape:?} saturation, k pairs/s: {pair_rates:.0?}"));
        for (kind, min_ratio) in [(ServerKind::Relay, 12.0), (ServerKind::RelayAfXdp, 20.0)] {
            let rates = pair_rates
                .get(&kind)
                .zip(pair_rates.get(&ServerKind::Mumble))
                .filter(|_| shape == Shape::Teams);
            let name = format!("Saturation, {shape:?}, {kind:?}/Mumble");
            summary.add_target(&name, min_ratio.., rates.map(|(relay, mumble)| relay / mumble));
        }
        summary.add_target(&format!("Overload, {shape:?}, priority %"), 99.9.., priority_percents);
    }
    Ok(())
}

/// Returns the longest delay of an ordinary channel in a run during which the server is paused once.
fn measure_pause_delay_ms(
    session: &BenchmarkSession,
    talker_count: usize,
    options: &Options,
) -> anyhow::Result<f64> {
    let run =
        session.measure_run_during(talker_count, options.get_saturation_duration(), || {
            session.signal_server(Signal::SIGSTOP)?;
            std::thread::sleep(PAUSE_DURATION);
            Ok(session.signal_server(Signal::SIGCONT)?)
        })?;
    Ok(run.get_delay_ms(Class::Team, 1.0).max(run.get_delay_ms(Class::Dispatch, 1.0)))
}

/// Returns the highest tested talker count at which all runs were sustained, and its pair rate.
fn find_sustained_level(
    session: &BenchmarkSession,
    options: &Options,
    is_relay: bool,
) -> anyhow::Result<(usize, f64)> {
    let has_holds = is_relay && session.workload.channels[0].class == Class::Dispatch;
    let max_delay = MAX_DELAY + MAX_HOLD * has_holds.into();
    // Returns the pair rate, and whether `options.runs` runs have confirmed it.
    let measure_level = |talker_count, allows_skipping| {
        let mut pair_rate = 0.0;
        for run_count in 1..=options.runs {
            let run = session.measure_run(talker_count, options.get_saturation_duration())?;
            pair_rate = run.get_pair_rate();
            if !run.is_sustained(max_delay) {
                return Ok(None);
            } else if allows_skipping && run.is_sustained(UNSATURATED_DELAY) {
                return Ok(Some((pair_rate, run_count == options.runs)));
            }
        }
        anyhow::Ok(Some((pair_rate, true)))
    };
    let mut talker_count = options.talkers.unwrap_or(session.workload.default_talker_count).max(1);
    let step_down = |count| (count as f64 / STEP_FACTOR) as usize;
    let (mut sustained, mut candidate_count) = ((0, 0.0), step_down(talker_count));
    let mut failure_count = 0;
    while failure_count < MAX_FAILURE_COUNT && talker_count <= session.workload.count_clients() {
        failure_count += 1;
        if let Some((pair_rate, is_confirmed)) = measure_level(talker_count, true)? {
            (candidate_count, failure_count) = (talker_count, 0);
            sustained = if is_confirmed { (talker_count, pair_rate) } else { sustained };
        }
        talker_count = (talker_count as f64 * STEP_FACTOR).ceil() as usize;
    }
    while candidate_count > sustained.0 {
        match measure_level(candidate_count, false)? {
            Some((pair_rate, _)) => sustained = (candidate_count, pair_rate),
            None => candidate_count = step_down(candidate_count),
        }
    }
    Ok(sustained)
}
