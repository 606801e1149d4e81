//! Turns the totals into the report's figures, and decides whether the run is valid.

use std::time::Duration;

use super::changes::{measure_next_acknowledgement, summarize_changes};
use super::index::HistoryIndex;
use super::statistics::{Distribution, PairCounts, compute_quantiles, compute_ratio};
use super::totals::{Totals, get_timeline_step_s};
use crate::history::{FaultTarget, HeadsetRecord, History};
use crate::report::{
    AirtimePercent, AudioCheck, EmergencyVoicePercent, EventReport, GroupReport, HarnessReport,
    OnTimePercent, Report, SiteReport, TimelineEntry,
};
use crate::time::{FRAME, HarnessTime};

const TALKER_TIME_TOLERANCE: f64 = 0.05;
const MAX_LATE_TIMER_PERCENT: f64 = 1.0;
const MAX_MISMATCHED_TONE_PERCENT: u64 = 5;
const MAX_FALSE_ALARM_EXAMPLES: usize = 5;
/// Listeners with fewer pairs are left out of `listener_p1`.
const MIN_LISTENER_PAIR_COUNT: u64 = 1000;

pub(super) fn build_report(index: &HistoryIndex, totals: Totals) -> Report {
    let history = index.history;
    let (scenario, resources) = (&history.scenario, &history.resources);
    let [mut all_pairs, cross_site_pairs] = totals.by_relation;
    all_pairs += cross_site_pairs;
    let pair_count = all_pairs.total;
    let groups = build_groups(index, &totals);
    let count_in_measured_time = |select: fn(&HeadsetRecord) -> &Vec<HarnessTime>| {
        history
            .headsets
            .iter()
            .flat_map(select)
            .filter(|&&time| history.measured.contains(time))
            .count()
    };
    let false_alarms = super::false_alarms::list_false_alarms(index);
    let mut report = Report {
        scenario: scenario.name.clone(),
        seed: scenario.seed,
        duration_s: scenario.duration_s,
        valid: false,
        invalid_reasons: Vec::new(),
        requested_talkers: groups.iter().map(|group| group.requested_talkers).sum(),
        achieved_talkers: groups.iter().map(|group| group.achieved_talkers).sum(),
        pair_count,
        unreachable_pair_count: totals.unreachable_count,
        on_time_percent: compute_on_time_percent(history, &totals),
        played_percent: all_pairs.compute_played_percent(),
        delay_ms: totals.delays.each_ref().map(Distribution::compute_quantiles).into(),
        gap_ms: totals.gaps.all.compute_quantiles(),
        silence_ms: totals.silences.all.compute_quantiles(),
        violations: totals.violations.get_counts(),
        violation_examples: totals.violations.get_examples(),
        changes: summarize_changes(index),
        emergency_ms: compute_quantiles(iter_emergency_delays(index)),
        evacuation_ms: compute_quantiles(super::checkers::evacuations::iter_evacuation_delays(
            index,
        )),
        evacuation_voice_percent: totals.evacuation_voice.compute_percent(),
        emergency_voice_percent: EmergencyVoicePercent {
            crew: totals.emergency_voice[0].compute_percent(),
            dispatcher: totals.emergency_voice[1].compute_percent(),
        },
        election_count: history.elections.len(),
        node_recovery_ms: compute_quantiles(history.recoveries.iter().map(|recovery| {
            recovery.interval.end.min(history.finished_at).micros_since(recovery.interval.start)
        })),
        shed_bursts: totals.crossings.count_shed_bursts(index),
        datagrams_per_pair: compute_ratio(resources.wireless.wifi.datagram_count, pair_count),
        bytes_per_pair: compute_ratio(resources.wireless.wifi.byte_count, pair_count),
        cellular_datagrams_per_pair: compute_ratio(
            resources.wireless.cellular.datagram_count,
            pair_count,
        ),
        airtime_percent: compute_airtime_percent(history),
        failover_count: count_in_measured_time(|headset| &headset.failovers),
        link_alarm_count: count_in_measured_time(|headset| &headset.link_alarms),
        false_alarm_count: false_alarms.len(),
        false_alarm_examples: false_alarms.into_iter().take(MAX_FALSE_ALARM_EXAMPLES).collect(),
        roam_recovery_ms: totals.roam_recoveries.compute_quantiles(),
        relay_cpu_us_per_pair: resources
            .relay_cpu_us
            .and_then(|cpu_us| compute_ratio(cpu_us, pair_count)),
        relay_peak_rss_mb: resources.relay_peak_rss_bytes.map(|byte_count| byte_count as f64 / 1e6),
        audio_check: AudioCheck {
            decoding_headset_count: history
                .headsets
                .iter()
                .filter(|headset| headset.is_decoding)
                .count(),
            checked_tone_count: totals.tones.checked_count,
            mismatched_tone_count: totals.tones.mismatched_count,
            delay_error_ms: totals.tones.delay_errors.compute_quantiles(),
        },
        harness: build_harness_report(history),
        groups,
        sites: build_sites(history, &totals),
        extra: history.extra.clone(),
        events: (0..history.events.len())
            .map(|event_index| build_event(history, &totals, event_index))
            .collect(),
        timeline: build_timeline(history, &totals),
        delay_histogram: totals.delays.each_ref().map(Distribution::count_by_millisecond).into(),
        missed_pairs: totals.misses,
    };
    report.invalid_reasons = find_invalid_reasons(index, &report);
    report.valid = report.invalid_reasons.is_empty();
    report
}

fn find_invalid_reasons(index: &HistoryIndex, report: &Report) -> Vec<String> {
    let mut reasons = index.history.errors.clone();
    let (record_count, online_count) =
        (index.iter_headsets().count(), index.history.population.count_headsets());
    if record_count != online_count {
        reasons.push(format!(
            "the history has records of {record_count} of {online_count} online headsets"
        ));
    }
    for GroupReport { name, requested_talkers, achieved_talkers, .. } in &report.groups {
        if (achieved_talkers - requested_talkers).abs() > TALKER_TIME_TOLERANCE * requested_talkers
        {
            reasons.push(format!("group {name:?} had {achieved_talkers:.2} active talkers of {requested_talkers} requested"));
        }
    }
    if let Some(percent) =
        report.harness.late_timer_percent.filter(|&percent| percent > MAX_LATE_TIMER_PERCENT)
    {
        reasons.push(format!(
            "{percent:.1}% of the harness's timers were late; use more cores or fewer online_users"
        ));
    }
    let AudioCheck { checked_tone_count, mismatched_tone_count, .. } = report.audio_check;
    if mismatched_tone_count > (MAX_MISMATCHED_TONE_PERCENT * checked_tone_count).div_ceil(100) {
        reasons.push(format!(
            "{mismatched_tone_count} of {checked_tone_count} decoded tones disagree with the record"
        ));
    }
    reasons
}

fn sum_by_site(history: &History, totals: &Totals) -> Vec<PairCounts> {
    let mut by_site = vec![PairCounts::default(); history.population.site_names.len()];
    totals.by_listener.iter().for_each(|&(site, counts)| by_site[site] += counts);
    by_site
}

fn build_sites(history: &History, totals: &Totals) -> Vec<SiteReport> {
    let sites = history.population.site_names.iter().zip(sum_by_site(history, totals)).enumerate();
    sites
        .map(|(site, (name, counts))| {
            let machines = history.site_machines.get(site);
            SiteReport {
                name: name.clone(),
                pair_count: counts.total,
                on_time_percent: counts.compute_percent(),
                played_percent: counts.compute_played_percent(),
                late_timer_percent: machines.map(|machines| machines.late_timer_percent),
                steal_percent: machines.map(|machines| machines.steal_percent),
            }
        })
        .collect()
}

fn compute_on_time_percent(history: &History, totals: &Totals) -> OnTimePercent {
    let mut all = PairCounts::default();
    let mut listener_percents = Vec::new();
    for &(_, counts) in &totals.by_listener {
        all += counts;
        listener_percents
            .extend(counts.compute_percent().filter(|_| counts.total >= MIN_LISTENER_PAIR_COUNT));
    }
    listener_percents.sort_by(f64::total_cmp);
    let find_worst = |counts: &[PairCounts]| {
        counts.iter().filter_map(PairCounts::compute_percent).reduce(f64::min)
    };
    let [on_site, cross_site] = totals.by_relation.each_ref().map(PairCounts::compute_percent);
    OnTimePercent {
        all: all.compute_percent(),
        on_site,
        cross_site,
        worst_group: find_worst(&totals.by_group),
        worst_site: find_worst(&sum_by_site(history, totals)),
        listener_p1: listener_percents
            .get(listener_percents.len().saturating_sub(1) / 100)
            .copied(),
        first_frame: totals.first_frames.compute_percent(),
        last_frame: totals.last_frames.compute_percent(),
    }
}

fn iter_emergency_delays(index: &HistoryIndex) -> impl Iterator<Item = u64> {
    index.headsets.values().flat_map(move |sender| {
        sender.record.emergencies.presses.iter().filter_map(move |pressed_at| {
            let dispatchers = index
                .iter_headsets()
                .filter(|other| other.spec.dispatcher && other.spec.site == sender.spec.site);
            let starts = dispatchers.flat_map(|dispatcher| &dispatcher.record.emergencies.starts);
            let earliest = *pressed_at - Duration::from_micros(index.history.clock_error_us);
            let starts =
                starts.filter(|start| start.sender == sender.spec.id && start.time >= earliest);
            starts.map(|start| start.time.micros_since(*pressed_at)).min()
        })
    })
}

fn compute_airtime_percent(history: &History) -> Option<AirtimePercent> {
    let (airtimes_us, duration_s) =
        (&history.resources.wireless.airtime_us, history.scenario.duration_s);
    let percents = airtimes_us.iter().map(|&micros| (micros as f64 / 1e4 / duration_s).min(100.0));
    let max = percents.clone().reduce(f64::max)?;
    Some(AirtimePercent { mean: percents.sum::<f64>() / airtimes_us.len() as f64, max })
}

fn build_groups(index: &HistoryIndex, totals: &Totals) -> Vec<GroupReport> {
    let (scenario, measured) = (&index.history.scenario, index.history.measured);
    let mut frame_counts = vec![0; scenario.channel_groups.len()];
    for channel in index.channels.values() {
        for (talker, burst_index, _) in &channel.bursts {
            let burst = index.headsets[talker].get_burst(*burst_index);
            let frames = burst.find_frames(measured);
            let scheduled_count = burst.frame_count - burst.overrun_frame_count;
            frame_counts[channel.group_index] +=
                (frames.start..frames.end.min(scheduled_count)).len();
        }
    }
    let groups = scenario.channel_groups.iter().zip(&totals.by_group).zip(frame_counts);
    groups
        .zip(&totals.silences.by_group)
        .map(|(((group, counts), frame_count), silences)| GroupReport {
            name: group.name.clone(),
            requested_talkers: group.active_talkers,
            achieved_talkers: frame_count as f64 * FRAME.as_secs_f64() / scenario.duration_s,
            pair_count: counts.total,
            on_time_percent: counts.compute_percent(),
            played_percent: counts.compute_played_percent(),
            silence_ms: silences.compute_quantiles(),
        })
        .collect()
}

fn build_harness_report(history: &History) -> HarnessReport {
    let mut timers = history.timers;
    history.headsets.iter().for_each(|headset| timers += headset.timers);
    HarnessReport {
        late_timer_percent: compute_ratio(100 * timers.late_count, timers.timer_count),
        max_timer_lateness_ms: timers.max_lateness_us as f64 / 1e3,
        clock_error_ms: history.clock_error_us as f64 / 1e3,
    }
}

fn build_event(history: &History, totals: &Totals, event_index: usize) -> EventReport {
    let event = &history.events[event_index];
    let nodes = event.faults.iter().filter_map(|fault| match fault.target {
        FaultTarget::Node { node_index } => Some(history.population.nodes[node_index].name.clone()),
        _ => None,
    });
    let start = event.faults.first().map(|fault| fault.interval.start);
    let end = event.faults.last().map(|fault| fault.interval.end);
    let [ack_after_start_ms, ack_after_end_ms] =
        [start, end].map(|time| measure_next_acknowledgement(history, start?, time?));
    EventReport {
        at_s: event.at_s,
        action: event.action.clone(),
        nodes: nodes.collect(),
        skipped_count: event.skipped_count,
        gap_ms: totals.gaps.by_event[event_index].compute_quantiles(),
        silence_ms: totals.silences.by_event[event_index].compute_quantiles(),
        ack_after_start_ms,
        ack_after_end_ms,
    }
}

fn build_timeline(history: &History, totals: &Totals) -> Vec<TimelineEntry> {
    let steps = (0..).zip(totals.by_time.iter().zip(&totals.delays_by_time));
    steps
        .map(|(step_index, (counts, delays))| TimelineEntry {
            at_s: step_index * get_timeline_step_s(history),
            pair_count: counts.total,
            on_time_percent: counts.compute_percent(),
            played_percent: counts.compute_played_percent(),
            delay_p50_ms: delays.compute_quantiles().map(|quantiles| quantiles.p50),
        })
        .collect()
}
