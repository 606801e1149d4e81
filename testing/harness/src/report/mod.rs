//! The result of a run. `docs/development/scenarios.md` defines each field; a figure with no
//! samples is `None`.

mod chart;
mod html;
mod summary;

use std::collections::BTreeMap;
use std::process::ExitCode;

use serde::Serialize;

/// The mouth-to-ear deadlines of an on-time pair.
pub const ON_SITE_DEADLINE_MS: u64 = 60;
pub const CROSS_SITE_DEADLINE_MS: u64 = 150;

/// Of the time in which a listener's open emergencies had a transmitting sender, the share in which
/// the listener played one on time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct EmergencyVoicePercent {
    pub crew: Option<f64>,
    pub dispatcher: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub duration_s: f64,
    pub valid: bool,
    pub invalid_reasons: Vec<String>,
    pub requested_talkers: f64,
    pub achieved_talkers: f64,
    pub pair_count: u64,
    pub unreachable_pair_count: u64,
    pub on_time_percent: OnTimePercent,
    pub played_percent: Option<f64>,
    pub delay_ms: BySiteRelation<Option<Quantiles>>,
    pub gap_ms: Option<Quantiles>,
    pub silence_ms: Option<Quantiles>,
    /// It has an entry for each kind.
    pub violations: BTreeMap<ViolationKind, u64>,
    /// The first few violations of each kind.
    pub violation_examples: Vec<String>,
    pub changes: ChangeReport,
    /// From the press of an emergency button until the siren of the site's dispatcher.
    pub emergency_ms: Option<Quantiles>,
    pub emergency_voice_percent: EmergencyVoicePercent,
    /// From the order to evacuate until each device at the site sounds it.
    pub evacuation_ms: Option<Quantiles>,
    /// Of the pairs of a dispatcher's live voice with each device at the site, those on time.
    pub evacuation_voice_percent: Option<f64>,
    pub election_count: usize,
    /// From a node's restart until it had caught up, or until the end of the run.
    pub node_recovery_ms: Option<Quantiles>,
    pub shed_bursts: ShedBurstReport,
    pub datagrams_per_pair: Option<f64>,
    pub bytes_per_pair: Option<f64>,
    pub cellular_datagrams_per_pair: Option<f64>,
    pub airtime_percent: Option<AirtimePercent>,
    pub failover_count: usize,
    pub link_alarm_count: usize,
    /// Link and member alarms that sounded although speech could pass.
    pub false_alarm_count: usize,
    pub false_alarm_examples: Vec<String>,
    pub roam_recovery_ms: Option<Quantiles>,
    pub relay_cpu_us_per_pair: Option<f64>,
    pub relay_peak_rss_mb: Option<f64>,
    pub missed_pairs: BTreeMap<MissCause, u64>,
    pub audio_check: AudioCheck,
    pub harness: HarnessReport,
    pub groups: Vec<GroupReport>,
    pub sites: Vec<SiteReport>,
    #[serde(flatten)]
    pub extra: serde_json::Map<String, serde_json::Value>,
    pub events: Vec<EventReport>,
    pub timeline: Vec<TimelineEntry>,
    /// (delay in whole milliseconds, played pairs), for each delay that occurred.
    pub delay_histogram: BySiteRelation<Vec<(u64, u64)>>,
}

impl Report {
    pub fn count_violations(&self) -> u64 {
        self.violations.values().sum()
    }

    pub fn is_success(&self) -> bool {
        self.valid && self.count_violations() == 0
    }

    pub fn get_exit_code(&self) -> ExitCode {
        if self.is_success() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Quantiles {
    pub p50: f64,
    pub p95: f64,
    pub p99: f64,
    pub max: f64,
}

/// Over access points.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct AirtimePercent {
    pub mean: f64,
    pub max: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct BySiteRelation<T> {
    pub on_site: T,
    pub cross_site: T,
}

impl<T> From<[T; 2]> for BySiteRelation<T> {
    fn from([on_site, cross_site]: [T; 2]) -> Self {
        Self { on_site, cross_site }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OnTimePercent {
    pub all: Option<f64>,
    pub on_site: Option<f64>,
    pub cross_site: Option<f64>,
    pub worst_group: Option<f64>,
    pub worst_site: Option<f64>,
    pub listener_p1: Option<f64>,
    pub first_frame: Option<f64>,
    pub last_frame: Option<f64>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ViolationKind {
    Unrouted,
    Duplicate,
    OutOfOrder,
    TooOld,
    LostChange,
    VersionOrder,
    RefusedButApplied,
    /// A frame played under a right whose end a control node had reported as in effect.
    FalseEffect,
    /// The decoded output has a talker that the record of played frames lacks.
    UnrecordedAudio,
    /// On a safety-critical channel, an end of a route that carried no speech had no alarm in time.
    Unwarned,
    /// Speech went, or the talk channel changed, to a channel that the talker did not mean.
    WrongChannel,
    /// A recording has an unmarked hole or unrecorded audio, or a receipt counts too much.
    Recording,
    /// Something still failed in the liveness phase.
    Liveness,
    /// An emergency was lost, ended with no acknowledgement, outlived one, or is not on record.
    Alert,
    /// A device missed an evacuation, sounded one that was not its own, or the roll call is wrong.
    Evacuation,
}

/// Why a pair was not on time; the first that applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum MissCause {
    /// The talker's engine did not accept the frame.
    NotCaptured,
    /// The frame played without its overdue start.
    PlayedPartly,
    PlayedLate,
    /// Within 1 s after either headset was switched on.
    HeadsetStart,
    /// Within 1 s after either headset's roam.
    Roam,
    /// Within 1 s after the acknowledgement of the route.
    NewRoute,
    /// During a partition or a relay fault at either site, or within 2 s after it.
    Fault,
    /// No listener played the frame, which points to the uplink.
    LostForAll,
    /// Another listener played the frame, which points to a trunk or the downlink.
    LostForListener,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ChangeReport {
    pub acknowledged: usize,
    pub refused: usize,
    /// Changes whose outcome was still unknown at the end of the run.
    pub timed_out: usize,
    /// Changes that were submitted again after an unknown outcome.
    pub retried: usize,
    pub ack_ms: Option<Quantiles>,
    pub effect_ms: Option<Quantiles>,
    /// From the request to the effect: of each `apply_batch`, and of each mute that is behind none.
    pub batch_ms: Option<Quantiles>,
    pub mute_ms: Option<Quantiles>,
    /// The same for every mute.
    pub all_mute_ms: Option<Quantiles>,
    pub refusal_ms: Option<Quantiles>,
    pub final_state_checked: bool,
}

/// Bursts of which no listener at some other site played any of half a second or more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ShedBurstReport {
    pub count: usize,
    /// Those whose talker got no cue.
    pub uncued_count: usize,
    /// Further bursts, of which another site played 5 to 95%.
    pub partial_count: usize,
}

/// The comparison of decoded output with the record of played frames.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AudioCheck {
    pub decoding_headset_count: usize,
    pub checked_tone_count: u64,
    /// Tones that were absent, or whose delay differed from the record's.
    pub mismatched_tone_count: u64,
    pub delay_error_ms: Option<Quantiles>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HarnessReport {
    pub late_timer_percent: Option<f64>,
    pub max_timer_lateness_ms: f64,
    pub clock_error_ms: f64,
}

/// The pairs of a site's listeners. The last two fields are those of `MachineHealth`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SiteReport {
    pub name: String,
    pub pair_count: u64,
    pub on_time_percent: Option<f64>,
    pub played_percent: Option<f64>,
    pub late_timer_percent: Option<f64>,
    pub steal_percent: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GroupReport {
    pub name: String,
    pub requested_talkers: f64,
    pub achieved_talkers: f64,
    pub pair_count: u64,
    pub on_time_percent: Option<f64>,
    pub played_percent: Option<f64>,
    pub silence_ms: Option<Quantiles>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct EventReport {
    pub at_s: f64,
    pub action: String,
    pub nodes: Vec<String>,
    pub skipped_count: usize,
    pub gap_ms: Option<Quantiles>,
    pub silence_ms: Option<Quantiles>,
    /// From the fault's start until a change that was requested after it was acknowledged.
    pub ack_after_start_ms: Option<f64>,
    /// From the fault's end until the next acknowledgement.
    pub ack_after_end_ms: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct TimelineEntry {
    pub at_s: u64,
    pub pair_count: u64,
    pub on_time_percent: Option<f64>,
    pub played_percent: Option<f64>,
    pub delay_p50_ms: Option<f64>,
}
