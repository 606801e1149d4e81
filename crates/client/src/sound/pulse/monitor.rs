//! Detects a stream that transfers samples but carries no sound: the stream or its device is muted,
//! or the server has moved it to another device.

use std::ffi::CString;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::thread;

use super::gain::measure_gain;
use super::session::{ServerDevice, ServerSession, connect_socket};
use crate::sound::device::{Direction, MIN_AUDIBLE_GAIN, MUTE_POLL_INTERVAL};

#[derive(Default)]
pub struct StreamHealth {
    pub is_muted: AtomicBool,
    /// The stream has left its device, or the server no longer answers for it.
    pub has_failed: AtomicBool,
}

pub struct StreamMonitor {
    pub device_name: CString,
    pub direction: Direction,
    pub stream_index: u32,
}

impl StreamMonitor {
    /// Updates the result on a thread, until the result is dropped.
    pub fn spawn(self, device: &ServerDevice) -> Arc<StreamHealth> {
        let health = Arc::new(StreamHealth::default());
        health.is_muted.store(device.is_muted || device.volume < MIN_AUDIBLE_GAIN, Relaxed);
        let weak_health = Arc::downgrade(&health);
        thread::spawn(move || {
            let _ = self.poll_server(&weak_health);
            if let Some(health) = weak_health.upgrade() {
                health.has_failed.store(true, Relaxed);
            }
        });
        health
    }

    fn poll_server(&self, health: &Weak<StreamHealth>) -> anyhow::Result<()> {
        let mut session = ServerSession::authenticate(connect_socket()?)?;
        loop {
            thread::sleep(MUTE_POLL_INTERVAL);
            let device = session.find_device(self.device_name.clone(), self.direction)?;
            let stream = session.find_stream(self.stream_index, self.direction)?;
            let Some(health) = health.upgrade().filter(|_| stream.device_index == device.index)
            else {
                return Ok(());
            };
            let gain = measure_gain(&mut session, &device, stream.volume);
            health.is_muted.store(stream.is_muted || gain < MIN_AUDIBLE_GAIN, Relaxed);
        }
    }
}
