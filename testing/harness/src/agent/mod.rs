//! One simulated wearer around the real engine: a drifting clock, a microphone, mix ticks and a
//! recorder. An agent is `Send`, and shares nothing with the others.

mod alarm_recorder;
mod config;
mod devices;
mod earpiece;
mod emergencies;
mod evacuations;
mod microphone;
mod recorder;
#[cfg(test)]
mod tests;

use quayvox_headset::{AccessPoint, Headset, HeadsetConfig, StoredState};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use alarm_recorder::AlarmRecorder;
pub use config::AgentConfig;
use devices::Devices;
use earpiece::Earpiece;
use emergencies::EmergencyActions;
use evacuations::EvacuationActions;
use microphone::Microphone;
pub(crate) use recorder::Recorder;

use crate::history::{DeviceFailure, DeviceKind, HeadsetRecord};
use crate::random::{SeededRng, create_rng};
use crate::scheduler::HeadsetCommand;
use crate::time::{DriftingClock, FRAME, HarnessTime, Interval};

pub struct Agent {
    config: AgentConfig,
    rng: SeededRng,
    drift_ppm: f64,
    clock: DriftingClock,
    microphone: Microphone,
    earpiece: Earpiece,
    devices: Devices,
    emergencies: EmergencyActions,
    evacuations: EvacuationActions,
    recorder: Recorder,
    alarms: AlarmRecorder,
    /// The engine's latest write, which survives a restart.
    stored_bytes: Option<Vec<u8>>,
    /// The time of the engine's latest input.
    input_at: HarnessTime,
    /// From the engine's latest `TopologyChanged`.
    pub topology: Option<std::sync::Arc<quayvox_routing::Topology>>,
}

impl Agent {
    pub fn new(config: AgentConfig) -> Self {
        let mut rng = create_rng(config.seed, "agent", config.station.headset_index as u64);
        let fraction: f64 = rng.random_range(-1.0..1.0);
        let drift_ppm = config.population.clock_drift_ppm
            * if config.population.clock_drift_extremes { fraction.signum() } else { fraction };
        Self {
            config,
            drift_ppm,
            clock: DriftingClock::new(drift_ppm, &mut rng),
            rng,
            microphone: Microphone::new(drift_ppm, config.device_delays.microphone),
            earpiece: Earpiece::new(&config),
            devices: Devices::new(),
            emergencies: EmergencyActions::default(),
            evacuations: EvacuationActions::new(config.seed, config.station.headset_index),
            alarms: AlarmRecorder::default(),
            stored_bytes: None,
            topology: None,
            recorder: Recorder::new(HeadsetRecord {
                user: config.user,
                is_second: config.is_second(),
                is_decoding: config.is_decoding,
                audio: config.records_audio.then(Vec::new),
                ..HeadsetRecord::default()
            }),
            input_at: HarnessTime(0),
        }
    }

    pub fn get_config(&self) -> &AgentConfig {
        &self.config
    }

    /// Returns the engine's clock. `HeadsetCommand::PowerOn` gives it a new origin.
    #[inline]
    pub fn get_clock(&self) -> DriftingClock {
        self.clock
    }

    #[inline]
    pub fn get_local_time(&self, now: HarnessTime) -> LocalTime {
        self.clock.to_local(now)
    }

    /// Returns a seed for `Headset::new`, which differs at each call.
    pub fn draw_engine_seed(&mut self) -> u64 {
        self.rng.random()
    }

    /// Starts an engine with what the previous one stored.
    pub fn create_engine(&mut self, now: HarnessTime, config: HeadsetConfig) -> Headset {
        let state = self
            .stored_bytes
            .as_deref()
            .map(|bytes| StoredState::decode(bytes).expect("the engine decodes its own state"));
        self.devices.deadline = now;
        let mut engine = Headset::with_state(
            config,
            Some(state.unwrap_or_default()),
            self.draw_engine_seed(),
            self.get_local_time(now),
        );
        engine.set_capture_delay(self.config.device_delays.microphone);
        engine.set_power_save(self.get_local_time(now), self.config.has_power_save);
        engine.set_access_point(
            self.config.bssid.map(|bssid| AccessPoint { bssid, signal_dbm: None }),
        );
        engine
    }

    /// Completes the engine's pending write, if it has one. The engine may then have messages to send.
    #[inline]
    pub fn try_store_state(&mut self, now: HarnessTime, headset: &mut Headset) -> bool {
        let Some(bytes) = headset.poll_state_write() else { return false };
        self.stored_bytes = Some(bytes);
        headset.handle_state_write_result(self.get_local_time(now), true);
        true
    }

    /// It may change `poll_timeout`.
    pub fn handle_command(&mut self, now: HarnessTime, command: HeadsetCommand) {
        let record = &mut self.recorder.record;
        match command {
            HeadsetCommand::StartBurst { channel, start, frame_count } => {
                self.microphone.queue_burst(channel, start.max(now - FRAME), frame_count);
            }
            HeadsetCommand::CancelBurst => self.microphone.cancel_bursts(),
            HeadsetCommand::PowerOff => {
                self.recorder.record_power_off(now);
                self.alarms.end_alarms(now, None);
                self.microphone =
                    Microphone::new(self.drift_ppm, self.config.device_delays.microphone);
                self.earpiece.stop_ticks();
                self.emergencies.handle_power_off();
                self.evacuations.handle_power_off(now, &mut self.recorder.record.evacuations);
            }
            HeadsetCommand::PowerOn => {
                if let Some(interval) = record.power_offs.last_mut() {
                    interval.end = now;
                }
                self.evacuations.handle_power_on(now);
                self.clock = DriftingClock::new(self.drift_ppm, &mut self.rng);
            }
            HeadsetCommand::FailDevice { device, until } => {
                let failure = DeviceFailure { device, interval: Interval::new(now, until) };
                record.device_failures.push(failure);
                self.devices.add_failure(failure, &mut self.rng);
            }
            HeadsetCommand::RaiseEmergency => self.emergencies.queue_press(now),
            HeadsetCommand::AnswerEmergencies { sender, from } => {
                self.emergencies.set_response_time(sender, from)
            }
            HeadsetCommand::OrderEvacuation { is_start } => {
                self.evacuations.set_expectation(now, is_start)
            }
            HeadsetCommand::Roam { until } => {
                record.has_cellular = self.config.station.has_cellular;
                record.roams.push(Interval::new(now, until))
            }
        }
    }

    /// Returns the time of the next capture, mix tick or device change. The engine's own timer is the executor's.
    #[inline]
    pub fn poll_timeout(&self) -> Option<HarnessTime> {
        let deadline = self
            .microphone
            .get_deadline()
            .min(self.earpiece.get_deadline())
            .min(self.emergencies.get_deadline())
            .min(self.evacuations.get_deadline())
            .min(self.devices.deadline);
        (deadline < HarnessTime::NEVER).then_some(deadline)
    }

    /// Runs the captures and mix ticks that are due. Call it before giving the engine an input that
    /// is later than `poll_timeout`: a tick that follows such an input is recorded at that input's
    /// time. Afterwards, drain the engine's datagrams and messages.
    pub fn handle_timeout(&mut self, now: HarnessTime, headset: &mut Headset) {
        while let Some(deadline) = self.poll_timeout().filter(|&deadline| deadline <= now) {
            let record = &mut self.recorder.record;
            record.timers.record_timer(deadline, now);
            if deadline == self.devices.deadline {
                let [suspected, detected] = self.devices.detect_faults(deadline);
                headset.set_suspected_faults(self.clock.to_local(deadline), suspected);
                headset.set_device_faults(self.clock.to_local(deadline), detected);
            } else if deadline == self.emergencies.get_deadline() {
                // The open microphone would cut the wearer's own scheduled speech.
                if self.config.population.emergency_voice
                    && self.microphone.has_scheduled_speech()
                    && self.emergencies.try_postpone_presses(self.microphone.get_deadline() + FRAME)
                {
                    continue;
                }
                self.emergencies.run_action(
                    self.clock.to_local(now),
                    headset,
                    &mut record.emergencies,
                );
            } else if deadline == self.evacuations.get_deadline() {
                self.evacuations.run_action(
                    self.clock.to_local(now),
                    headset,
                    &mut record.evacuations,
                );
            } else if deadline == self.microphone.get_deadline() {
                self.microphone.capture_frame(self.clock, &self.devices, headset, record);
            } else {
                let is_working = self.devices.is_working(deadline, DeviceKind::Earpiece);
                self.earpiece.render_block(headset, is_working, record);
            }
            self.record_events(deadline, headset);
        }
    }

    /// Records the engine's events, and reschedules the mix tick. Call it after each datagram,
    /// message or timeout that the engine handled at `now`. It may change `poll_timeout`.
    #[inline]
    pub fn observe_engine(&mut self, now: HarnessTime, headset: &mut Headset) {
        self.input_at = self.input_at.max(now);
        self.record_events(now, headset);
    }

    pub fn into_record(self) -> HeadsetRecord {
        HeadsetRecord { alarms: self.alarms.records, ..self.recorder.record }
    }

    fn record_events(&mut self, time: HarnessTime, headset: &mut Headset) {
        while let Some(event) = headset.poll_event() {
            if let quayvox_headset::Event::Alert(alert) = &event {
                self.emergencies.handle_alert(time, alert, &mut self.recorder.record.emergencies);
            } else if let quayvox_headset::Event::AlertEscalated(alert) = &event {
                let event = crate::history::AlertEvent::new(time, alert.id);
                self.recorder.record.emergencies.escalations.push(event);
            } else if let quayvox_headset::Event::BurstStarted { .. } = &event {
                self.microphone.follow_emergency(time, headset);
            } else if let quayvox_headset::Event::TopologyChanged(topology) = &event {
                self.topology = Some(topology.clone());
            }
            self.evacuations.handle_event(time, &event, &mut self.recorder.record.evacuations);
            self.alarms.record_event(time, &event);
            self.recorder.record_event(time, self.input_at - time, self.clock, event);
        }
        if self.alarms.has_active_alarms() {
            self.alarms.end_alarms(time, Some(&headset.get_status(self.clock.to_local(time))));
        }
        self.earpiece.schedule_tick(time, self.clock, headset.get_next_render_time());
    }
}
