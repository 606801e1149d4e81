//! The result of one run.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use crate::delivery::{Deliveries, create_histogram};
use crate::workload::{Class, RunPlan};

const CLASSES: [Class; 3] = [Class::Team, Class::Dispatch, Class::Priority];

/// Dropped datagrams and records, by reason.
pub type DropCounts = BTreeMap<String, u64>;

pub struct Measurement {
    pub plan: RunPlan,
    pub deliveries: Deliveries,
    /// All work on the server's CPUs, the kernel's receive processing included.
    pub total_cpu_seconds: f64,
    pub process_cpu_seconds: f64,
    /// The part of `process_cpu_seconds` in main threads, which forward no voice.
    pub control_cpu_seconds: f64,
    /// The part of `total_cpu_seconds` for which a virtual machine waited for its host.
    pub steal_seconds: f64,
    /// The busy share of the clients' CPUs. Near 1, the load generator is the limit.
    pub client_utilization: f64,
    /// Of the largest process.
    pub peak_memory_mb: Option<u64>,
    pub drop_counts: DropCounts,
}

impl Measurement {
    pub fn count_pairs(&self) -> f64 {
        CLASSES.iter().map(|&class| self.plan.count_pairs(class)).sum::<u64>() as f64
    }

    pub fn get_pair_rate(&self) -> f64 {
        self.count_pairs() / (self.plan.window.end - self.plan.window.start).as_secs_f64()
    }

    pub fn get_cpu_us_per_pair(&self) -> f64 {
        self.total_cpu_seconds * 1e6 / self.count_pairs()
    }

    pub fn get_process_us_per_pair(&self) -> f64 {
        self.process_cpu_seconds * 1e6 / self.count_pairs()
    }

    pub fn get_voice_us_per_pair(&self) -> f64 {
        (self.process_cpu_seconds - self.control_cpu_seconds) * 1e6 / self.count_pairs()
    }

    /// Returns `None` if no channel of `class` had a talker.
    pub fn get_delivered_percent(&self, class: Class) -> Option<f64> {
        let delivered_count = self.deliveries.delays.get(&class).map_or(0, |delays| delays.len());
        let pair_count = self.plan.count_pairs(class);
        (pair_count > 0).then(|| 100.0 * delivered_count as f64 / pair_count as f64)
    }

    pub fn get_delay_ms(&self, class: Class, quantile: f64) -> f64 {
        let delays = self.deliveries.delays.get(&class);
        delays.map_or(f64::NAN, |delays| delays.value_at_quantile(quantile) as f64 / 1e3)
    }

    pub fn get_last_listener_p99_ms(&self) -> Option<f64> {
        let mut delays: Vec<_> = self.deliveries.fan_out_delays.values().collect();
        delays.sort();
        delays.get(delays.len() * 99 / 100).map(|delay| **delay as f64 / 1e3)
    }

    /// Returns whether 99.9% of the pairs were delivered, with a p99 delay of at most `max_delay`.
    pub fn is_sustained(&self, max_delay: Duration) -> bool {
        let mut delays = create_histogram();
        self.deliveries.delays.values().for_each(|class_delays| delays += class_delays);
        delays.len() as f64 >= 0.999 * self.count_pairs()
            && delays.value_at_quantile(0.99) <= max_delay.as_micros() as u64
    }
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Deliveries { duplicate_count, datagram_count, .. } = &self.deliveries;
        let total_cpu = self.get_cpu_us_per_pair();
        let (process_cpu, voice_cpu) =
            (self.get_process_us_per_pair(), self.get_voice_us_per_pair());
        let steal = self.steal_seconds * 1e6 / self.count_pairs();
        write!(
            formatter,
            "{:.0}k pairs/s | per pair: {total_cpu:.2} us CPU ({process_cpu:.2} in process, \
             {voice_cpu:.2} voice, {steal:.2} steal), {:.2} datagrams down, {:.2} up, \
             {:.3} duplicates",
            self.get_pair_rate() / 1e3,
            *datagram_count as f64 / self.count_pairs(),
            self.deliveries.uplink_count as f64 / self.count_pairs(),
            *duplicate_count as f64 / self.count_pairs(),
        )?;
        for class in CLASSES {
            let Some(percent) = self.get_delivered_percent(class) else { continue };
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|rank| self.get_delay_ms(class, rank));
            write!(formatter, " | {class:?} {percent:.3}%, {p50:.2}/{p99:.2}/{max:.1} ms")?;
        }
        if let Some(delay) = self.get_last_listener_p99_ms() {
            write!(formatter, " | last listener p99 {delay:.2} ms")?;
        }
        write!(formatter, " | clients {:.0}% busy", 100.0 * self.client_utilization)?;
        if !self.drop_counts.is_empty() {
            write!(formatter, " | drops {:?}", self.drop_counts)?;
        }
        self.peak_memory_mb.map_or(Ok(()), |size| write!(formatter, " | {size} MB"))
    }
}
