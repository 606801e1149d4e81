//! A headset engine with a microphone, an earpiece, a Wi-Fi link and a record of its events.

use std::f32::consts::TAU;
use std::time::Duration;

use quayvox_audio::measure_peak;
use quayvox_harness::network::{LinkProfile, WifiLink};
use quayvox_harness::scenario::LinkConfig;
use quayvox_headset::{Cue, Event, Headset, HeadsetConfig, StoredState};
use quayvox_protocol::datagram::Stamp;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::Identity;
use quayvox_routing::SiteId;

pub const BLOCK_DURATION: Duration = Duration::from_micros(2500);
const BLOCK_SAMPLE_COUNT: usize = 120;

pub fn create_clean_link(delay_ms: f64) -> LinkProfile {
    LinkProfile::new(LinkConfig { delay_median_ms: delay_ms, ..LinkConfig::default() })
}

pub fn create_reference_link() -> LinkProfile {
    create_lossy_link(5.0, 2.0, 8.0)
}

pub fn create_lossy_link(
    loss_percent: f64,
    delay_median_ms: f64,
    delay_p99_ms: f64,
) -> LinkProfile {
    LinkProfile::new(LinkConfig {
        loss_percent,
        loss_burst_ms: 0.0,
        delay_median_ms,
        delay_p99_ms,
        late_percent: 1.0,
        late_extra_ms: [20.0, 60.0],
        duplicate_percent: 0.1,
        ..LinkConfig::default()
    })
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkState {
    Up,
    Down,
    /// Queues packets, and releases them at this time.
    StalledUntil(LocalTime),
}

pub struct Client {
    pub engine: Headset,
    pub(super) identity: Identity,
    /// Where the headset physically is.
    pub site: SiteId,
    pub profile: LinkProfile,
    pub uplink: LinkState,
    pub downlink: LinkState,
    /// If false, reliable messages are delayed while datagrams still arrive.
    pub receives_messages: bool,
    /// Loses each reply to a request, as the end of a connection can.
    pub drops_replies: bool,
    pub drops_requests: bool,
    /// Like release 0.2.1, it states no duty and accepts no member list.
    pub is_released: bool,
    /// A larger datagram is lost, in either direction.
    pub max_datagram_size: usize,
    /// Set it before the client connects.
    pub mutator: Option<super::RecordMutator>,
    pub(super) wifi: WifiLink,
    /// The microphone carries a tone of `harmonic` times 400 Hz.
    pub amplitude: f32,
    pub harmonic: usize,
    pub capture_delay: Duration,
    pub output: [f32; BLOCK_SAMPLE_COUNT],
    pub output_peak: f32,
    pub statistics_report_count: usize,
    pub probe_count: usize,
    /// If set, it collects the reliable messages.
    pub sent_messages: Option<Vec<Vec<u8>>>,
    pub events: Vec<(LocalTime, Event)>,
    /// What a restart keeps.
    pub stored_state: StoredState,
    /// If false, each write of `stored_state` fails.
    pub is_storage_writable: bool,
}

fn compute_phase(harmonic: usize, index: usize) -> f32 {
    TAU * (harmonic * index) as f32 / BLOCK_SAMPLE_COUNT as f32
}

impl Client {
    pub fn new(config: HeadsetConfig, stored_state: StoredState, now: LocalTime) -> Self {
        let seed = now.as_micros() + u64::from(config.user.0);
        Self {
            identity: Identity::Headset { user: config.user, headset: config.headset },
            site: config.site,
            profile: create_clean_link(2.0),
            uplink: LinkState::Up,
            downlink: LinkState::Up,
            receives_messages: true,
            drops_replies: false,
            drops_requests: false,
            is_released: false,
            max_datagram_size: usize::MAX,
            mutator: None,
            wifi: WifiLink::new(seed, 0),
            engine: Headset::with_state(config, Some(stored_state.clone()), seed, now),
            stored_state,
            is_storage_writable: true,
            amplitude: 0.2,
            harmonic: 1,
            capture_delay: Duration::ZERO,
            output: [0.0; _],
            output_peak: 0.0,
            statistics_report_count: 0,
            probe_count: 0,
            sent_messages: None,
            events: Vec::new(),
        }
    }

    pub(super) fn exchange_block(&mut self, now: LocalTime) {
        let input: [f32; BLOCK_SAMPLE_COUNT] = if self.amplitude == 0.0 {
            [0.0; _]
        } else {
            std::array::from_fn(|index| self.amplitude * compute_phase(self.harmonic, index).sin())
        };
        self.engine.set_capture_delay(self.capture_delay);
        self.engine.capture(now - self.capture_delay, &input);
        self.output.fill(0.0);
        if self.engine.get_next_render_time().is_some_and(|time| time < now + BLOCK_DURATION) {
            self.engine.render(now, &mut self.output);
            self.output_peak = self.output_peak.max(measure_peak(&self.output));
        }
        while let Some(bytes) = self.engine.poll_state_write() {
            if self.is_storage_writable {
                self.stored_state = StoredState::decode(&bytes).unwrap();
            }
            self.engine.handle_state_write_result(now, self.is_storage_writable);
        }
        self.events.extend(std::iter::from_fn(|| Some((now, self.engine.poll_event()?))));
    }

    /// Returns the amplitude of one harmonic of 400 Hz in the latest output block.
    pub fn measure_harmonic(&self, harmonic: usize) -> f32 {
        let correlate = |wave: fn(f32) -> f32| -> f32 {
            self.output
                .iter()
                .enumerate()
                .map(|(index, sample)| sample * wave(compute_phase(harmonic, index)))
                .sum()
        };
        correlate(f32::sin).hypot(correlate(f32::cos)) * 2.0 / BLOCK_SAMPLE_COUNT as f32
    }

    pub fn find_event_times(&self, is_match: impl Fn(&Event) -> bool) -> Vec<LocalTime> {
        self.events.iter().filter(|(_, event)| is_match(event)).map(|(time, _)| *time).collect()
    }

    pub fn count_events(&self, is_match: impl Fn(&Event) -> bool) -> usize {
        self.find_event_times(is_match).len()
    }

    pub fn find_cue_times(&self, expected: Cue) -> Vec<LocalTime> {
        self.find_event_times(|event| matches!(event, Event::Cue(cue) if *cue == expected))
    }

    pub fn iter_captured(&self) -> impl Iterator<Item = (Stamp, LocalTime)> {
        self.events.iter().filter_map(|(_, event)| match event {
            Event::FrameCaptured { stamp, captured_at } => Some((*stamp, *captured_at)),
            _ => None,
        })
    }

    pub fn iter_played(&self) -> impl Iterator<Item = (Stamp, LocalTime)> {
        self.events.iter().filter_map(|(_, event)| match event {
            Event::FramePlayed { stamp, played_at, .. } => Some((*stamp, *played_at)),
            _ => None,
        })
    }
}
