//! The report's main figures as labelled lines, for the terminal and the HTML page.

use std::collections::BTreeMap;
use std::fmt::Display;

use super::{EventReport, Quantiles, Report};

const MAX_PRINTED_EVENT_COUNT: usize = 20;

impl Report {
    pub fn format_summary(&self) -> String {
        let mut lines = vec![self.format_heading()];
        lines
            .extend(self.build_rows().iter().map(|(label, value)| format!("  {label:<22}{value}")));
        lines.extend(self.events.iter().take(MAX_PRINTED_EVENT_COUNT).map(|event| {
            let (label, value) = event.build_row();
            format!("  {label:<22}{value}")
        }));
        if self.events.len() > MAX_PRINTED_EVENT_COUNT {
            lines.push(format!("  --report and --html list all {} events", self.events.len()));
        }
        lines.join("\n") + "\n"
    }

    pub(super) fn format_heading(&self) -> String {
        let validity = if self.valid { "valid run" } else { "INVALID run" };
        let violations = match self.count_violations() {
            0 => "no violations".to_owned(),
            count => format!("{count} VIOLATIONS"),
        };
        format!(
            "{} (seed {}, {} s): {validity}, {violations}",
            self.scenario.escape_debug(),
            self.seed,
            self.duration_s
        )
    }

    /// Returns (label, value) for each figure that has samples.
    pub(super) fn build_rows(&self) -> Vec<(String, String)> {
        let (on_time, changes, audio) = (&self.on_time_percent, &self.changes, &self.audio_check);
        let mut rows = Vec::new();
        rows.extend(self.invalid_reasons.iter().map(|reason| ("Invalid", reason.clone())));
        rows.push(("Violations", format_counts(&self.violations)));
        rows.extend(self.violation_examples.iter().map(|example| ("Violation", example.clone())));
        rows.extend([
            (
                "On time",
                format_figures(
                    3,
                    &[
                        (on_time.all, "% of all pairs"),
                        (on_time.on_site, "% on site"),
                        (on_time.cross_site, "% between sites"),
                    ],
                ),
            ),
            (
                "On time, worst",
                format_figures(
                    3,
                    &[
                        (on_time.worst_group, "% group"),
                        (on_time.worst_site, "% site"),
                        (on_time.listener_p1, "% listener (p1)"),
                    ],
                ),
            ),
            (
                "On time, burst edges",
                format_figures(
                    3,
                    &[(on_time.first_frame, "% first frame"), (on_time.last_frame, "% last frame")],
                ),
            ),
            (
                "Pairs",
                format!("{}, and {} unreachable", self.pair_count, self.unreachable_pair_count),
            ),
            ("Played", format_figures(3, &[(self.played_percent, "% of all pairs")])),
            ("Missed pairs", format_counts(&self.missed_pairs)),
            (
                "Talkers",
                format!("{:.1} of {} requested", self.achieved_talkers, self.requested_talkers),
            ),
            ("Delay on site", format_quantiles(self.delay_ms.on_site)),
            ("Delay between sites", format_quantiles(self.delay_ms.cross_site)),
            ("Gaps", format_quantiles(self.gap_ms)),
            ("Silences", format_quantiles(self.silence_ms)),
            ("Roam recovery", format_quantiles(self.roam_recovery_ms)),
            (
                "Changes",
                format!(
                    "{} acknowledged, {} refused, {} timed out, {} retried",
                    changes.acknowledged, changes.refused, changes.timed_out, changes.retried
                ),
            ),
            ("Acknowledgement", format_quantiles(changes.ack_ms)),
            ("Effect", format_quantiles(changes.effect_ms)),
            ("Batch, from request", format_quantiles(changes.batch_ms)),
            ("Mute, from request", format_quantiles(changes.all_mute_ms)),
            ("Refusal", format_quantiles(changes.refusal_ms)),
            ("Emergency", format_quantiles(self.emergency_ms)),
            ("Evacuation", format_quantiles(self.evacuation_ms)),
            (
                "Evacuation voice",
                format_figures(2, &[(self.evacuation_voice_percent, "% on time")]),
            ),
            (
                "Emergency voice",
                format_figures(
                    2,
                    &[
                        (self.emergency_voice_percent.crew, "% crews"),
                        (self.emergency_voice_percent.dispatcher, "% dispatchers"),
                    ],
                ),
            ),
            ("Elections", self.election_count.to_string()),
            ("Node recovery", format_quantiles(self.node_recovery_ms)),
            (
                "Wi-Fi per pair",
                format_figures(
                    2,
                    &[(self.datagrams_per_pair, " datagrams"), (self.bytes_per_pair, " bytes")],
                ),
            ),
            (
                "Cellular per pair",
                format_figures(
                    2,
                    &[(
                        self.cellular_datagrams_per_pair.filter(|&count| count > 0.0),
                        " datagrams",
                    )],
                ),
            ),
            (
                "Airtime",
                self.airtime_percent.map_or_else(String::new, |airtime| {
                    format!("{:.1}% mean, {:.1}% max", airtime.mean, airtime.max)
                }),
            ),
            (
                "Relays",
                format_figures(
                    2,
                    &[
                        (self.relay_cpu_us_per_pair, " us of CPU per pair"),
                        (self.relay_peak_rss_mb, " MB peak RSS"),
                    ],
                ),
            ),
            (
                "Headsets",
                format!(
                    "{} failovers, {} link alarms, {} false alarms, {} decoding",
                    self.failover_count,
                    self.link_alarm_count,
                    self.false_alarm_count,
                    audio.decoding_headset_count
                ),
            ),
        ]);
        if audio.checked_tone_count > 0 {
            let counts = format!(
                "{} tones checked, {} mismatched",
                audio.checked_tone_count, audio.mismatched_tone_count
            );
            rows.extend([
                ("Decoded audio", counts),
                ("Decoded delay error", format_quantiles(audio.delay_error_ms)),
            ]);
        }
        if self.harness.max_timer_lateness_ms > 0.0 {
            let figures = [
                (self.harness.late_timer_percent, "% of timers late"),
                (Some(self.harness.max_timer_lateness_ms), " ms at most"),
                (Some(self.harness.clock_error_ms), " ms clock error"),
            ];
            rows.push(("Harness", format_figures(2, &figures)));
        }
        rows.retain(|(_, value)| !value.is_empty());
        rows.into_iter().map(|(label, value)| (label.to_owned(), value)).collect()
    }
}

impl EventReport {
    pub(super) fn build_row(&self) -> (String, String) {
        let mut parts =
            vec![format!("{} {}", self.action, self.nodes.join(" ")).trim_end().to_owned()];
        parts.extend(self.gap_ms.map(|gap| format!("gap p99 {} ms, max {} ms", gap.p99, gap.max)));
        if self.gap_ms.is_none() && self.ack_after_start_ms.is_some() {
            let times = [
                (self.ack_after_start_ms, " ms after start"),
                (self.ack_after_end_ms, " ms after end"),
            ];
            parts.push(format!("next acknowledgement {}", format_figures(0, &times)));
        }
        if self.skipped_count > 0 {
            parts.push(format!("{} targets were not available", self.skipped_count));
        }
        (format!("At {} s", self.at_s), parts.join("; "))
    }
}

fn format_figures(precision: usize, figures: &[(Option<f64>, &str)]) -> String {
    let parts = figures
        .iter()
        .filter_map(|(value, suffix)| Some(format!("{:.precision$}{suffix}", (*value)?)));
    parts.collect::<Vec<_>>().join(", ")
}

fn format_quantiles(quantiles: Option<Quantiles>) -> String {
    quantiles.map_or_else(String::new, |Quantiles { p50, p95, p99, max }| {
        format!("p50 {p50:.1} ms, p95 {p95:.1} ms, p99 {p99:.1} ms, max {max:.1} ms")
    })
}

fn format_counts(counts: &BTreeMap<impl Display, u64>) -> String {
    let nonzero_counts = counts.iter().filter(|(_, count)| **count > 0);
    nonzero_counts.map(|(name, count)| format!("{name} {count}")).collect::<Vec<_>>().join(", ")
}
