//! The figures of one server at one level.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use quayvox_protocol::datagram::{Deadline, FRAME_DURATION};
use quayvox_protocol::time::LocalTime;

use crate::clients::Clients;
use crate::servers::ServerKind;

/// Counters by name. Times are in seconds.
#[derive(Default)]
pub struct Totals(BTreeMap<String, f64>);

impl Totals {
    pub fn add(&mut self, name: &str, value: f64) {
        *self.0.entry(name.into()).or_default() += value;
    }

    pub fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }

    pub fn sum(&self, prefix: &str) -> f64 {
        self.0.iter().filter(|(name, _)| name.starts_with(prefix)).map(|(_, value)| value).sum()
    }

    pub fn subtract(mut self, earlier: &Self) -> Self {
        self.0.iter_mut().for_each(|(name, value)| *value -= earlier.get(name));
        self
    }
}

/// The checked pairs of ordinary speech, or of priority and safety-critical speech.
struct Deliveries {
    expected_count: usize,
    /// The transit time of each pair that arrived, in ascending order.
    delays: Vec<Duration>,
}

impl Deliveries {
    fn get_in_time_percent(&self) -> f64 {
        let count =
            self.delays.partition_point(|delay| *delay <= Deadline::OnSite.get_max_transit());
        100.0 * count as f64 / self.expected_count as f64
    }

    fn get_delivered_percent(&self) -> f64 {
        100.0 * self.delays.len() as f64 / self.expected_count as f64
    }

    fn get_delay_ms(&self, quantile: f64) -> f64 {
        let delay = self.delays.get((self.delays.len() as f64 * quantile) as usize);
        delay.map_or(f64::NAN, |delay| delay.as_secs_f64() * 1e3)
    }
}

pub struct LevelReport {
    kind: ServerKind,
    level: usize,
    pub totals: Totals,
    pair_count: f64,
    /// Of the checked frames.
    duration: Duration,
    /// Ordinary speech, then priority speech.
    deliveries: [Deliveries; 2],
}

impl LevelReport {
    /// `totals` cover about the same time as `window`, which selects the checked frames.
    pub fn new(
        kind: ServerKind,
        level: usize,
        totals: Totals,
        clients: &Clients,
        window: Range<LocalTime>,
    ) -> Self {
        let count_streams = |is_counted: &dyn Fn(usize, bool) -> bool| {
            let streams = (0..level).flat_map(|listener| {
                clients
                    .load
                    .population
                    .iter_stream_priorities(listener)
                    .map(move |value| (listener, value))
            });
            streams.filter(|(listener, is_priority)| is_counted(*listener, *is_priority)).count()
        };
        let duration = window.end - window.start;
        let frame_count = (duration.as_millis() / FRAME_DURATION.as_millis()) as usize;
        let arrivals = clients.load.take_arrivals();
        let deliveries = [false, true].map(|is_priority| {
            let is_checked = |listener, value| value == is_priority && clients.is_real(listener);
            let arrivals = arrivals.iter().filter(|arrival| {
                arrival.is_priority == is_priority && window.contains(&arrival.ended_at)
            });
            let mut delays = Vec::from_iter(arrivals.map(|arrival| arrival.delay));
            delays.sort();
            let expected_count =
                if kind.is_bare() { 0 } else { count_streams(&is_checked) * frame_count };
            Deliveries { expected_count, delays }
        });
        let pair_count =
            count_streams(&|_, _| true) as f64 * totals.get("time") / FRAME_DURATION.as_secs_f64();
        Self { kind, level, totals, pair_count, duration, deliveries }
    }

    fn convert_seconds(&self, seconds: f64) -> f64 {
        seconds * 1e6 / self.pair_count
    }

    /// The busy time of a CPU includes interrupts, but is less exact than thread times.
    fn get_cost_us(&self) -> f64 {
        let busy_seconds = self.totals.get("busy") - self.totals.get("steal");
        self.convert_seconds(self.totals.sum("thread.").max(busy_seconds))
    }

    /// Excludes receive interrupts and, for Mumble, all but its voice thread.
    fn get_thread_cost_us(&self) -> f64 {
        self.convert_seconds(match self.kind {
            ServerKind::Mumble => self.totals.get("thread.other"),
            _ => self.totals.sum("thread.") - self.totals.get("thread.interrupts"),
        })
    }

    /// By the real engines' own counters, for both classes together.
    fn get_played_percent(&self) -> f64 {
        let expected_count: usize = self.deliveries.iter().map(|class| class.expected_count).sum();
        let played_rate = self.totals.get("played") / self.totals.get("time");
        100.0 * played_rate * self.duration.as_secs_f64() / expected_count as f64
    }

    pub fn format_details(&self) -> String {
        let entries = self.totals.0.iter().filter(|(name, _)| name.contains('.')).filter_map(
            |(name, value)| {
                let value =
                    value / self.pair_count * if name.starts_with("thread.") { 1e6 } else { 1.0 };
                (value >= 0.001).then(|| format!("{name}={value:.3}"))
            },
        );
        format!("  {}", Vec::from_iter(entries).join(" "))
    }

    /// Also compares each server with Mumble's voice thread and with the bare loop, if they ran.
    pub fn format_table(reports: &[Self]) -> String {
        let format_row = |report: &Self| {
            let format_ratio = |kind, get_cost: fn(&Self) -> f64| {
                let reference =
                    reports.iter().find(|other| (other.kind, other.level) == (kind, report.level));
                reference.map_or("-".into(), |reference| {
                    format!("{:.2}", get_cost(report) / get_cost(reference))
                })
            };
            let shares =
                report.deliveries.iter().filter(|deliveries| deliveries.expected_count > 0);
            let shares = shares.map(|deliveries| {
                format!(
                    " | {:.2}/{:.2}",
                    deliveries.get_in_time_percent(),
                    deliveries.get_delivered_percent()
                )
            });
            format!(
                "\n{} {} | {:.2} | {:.2} | {} | {} | {}{}",
                report.kind,
                report.level,
                report.get_cost_us(),
                report.get_thread_cost_us(),
                format_ratio(ServerKind::Bare, Self::get_cost_us),
                format_ratio(ServerKind::Mumble, Self::get_thread_cost_us),
                if report.kind.is_relay() {
                    format!("{:.1}", report.get_played_percent())
                } else {
                    "-".into()
                },
                String::from_iter(shares),
            )
        };
        let header = "Server | us/pair | in threads | / bare | threads / Mumble's voice | played % | in time/delivered % | priority";
        header.to_owned() + &String::from_iter(reports.iter().map(format_row))
    }
}

impl fmt::Display for LevelReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, level, totals, pair_count, deliveries, .. } = self;
        write!(
            formatter,
            "{kind} {level}: {:.0}k pairs/s, {:.2} us/pair, {:.2} cores (steal {:.2}), sent {:.2}, received {:.2}",
            pair_count / totals.get("time") / 1e3,
            self.get_cost_us(),
            totals.get("busy") / totals.get("time"),
            totals.get("steal") / totals.get("time"),
            totals.get("sent") / pair_count,
            totals.get("received") / pair_count,
        )?;
        for (deliveries, class) in deliveries.iter().zip(["ordinary", "priority"]) {
            if deliveries.expected_count > 0 {
                write!(
                    formatter,
                    " | {class} {:.2}% in time, {:.2}% delivered, p50/p99 {:.1}/{:.1} ms",
                    deliveries.get_in_time_percent(),
                    deliveries.get_delivered_percent(),
                    deliveries.get_delay_ms(0.5),
                    deliveries.get_delay_ms(0.99),
                )?;
            }
        }
        if kind.is_relay() {
            write!(formatter, " | played {:.1}%", self.get_played_percent())?;
        }
        let late_share = totals.get("late_events") / totals.get("events").max(1.0);
        write!(formatter, " | generator {:.1}% late", 100.0 * late_share)
    }
}
