//! The commands of the headset's user, by subject.

mod badges;
mod calls;
mod emergencies;
mod lone_worker;
mod microphone;
mod selection;

use quayvox_protocol::access::{MAX_REQUEST_TEXT_LENGTH, RequestAction};
use quayvox_protocol::time::LocalTime;
use rand::RngExt;

use crate::Headset;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("no one is signed in on this device")]
    SignedOut,
    #[error("this headset is personal; only a pooled device takes a badge")]
    NotPooled,
    #[error("there is no call")]
    NoCall,
    #[error("a badge or name must have 1 to {MAX_REQUEST_TEXT_LENGTH} bytes, got {0}")]
    InvalidLength(usize),
}

fn validate_text(text: &str) -> Result<String, RequestError> {
    match text.trim() {
        text if (1..=MAX_REQUEST_TEXT_LENGTH).contains(&text.len()) => Ok(text.into()),
        text => Err(RequestError::InvalidLength(text.len())),
    }
}

impl Headset {
    fn submit_request(&mut self, now: LocalTime, action: RequestAction) {
        self.requests.push_request(now, self.rng.random(), action);
        self.update_routes(now);
    }

    /// Stops the current alarms from repeating; an emergency's siren only if the relays reject this headset.
    pub fn acknowledge_alarms(&mut self) {
        self.lone_worker.record_acknowledgement(self.listener.input_at);
        self.update_lone_worker(self.listener.input_at);
        self.call.stop_ringing();
        self.silence_siren_if_rejected(self.listener.input_at);
        self.alarms.acknowledge_all();
        self.supervision.acknowledge_alarms();
        self.update_supervision(self.listener.input_at);
    }
}
