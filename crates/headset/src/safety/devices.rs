//! Faults of this headset's sound devices and talk control, which its user and the relays must learn of.

use quayvox_audio::Cue;
use quayvox_protocol::access::{DeviceFaults, HeadsetMessage};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;

use crate::Headset;
use crate::connection::send_message;

impl Headset {
    /// Sets which devices do not work; report the talk control only while it is needed to talk.
    /// With any fault, the user counts as dropped out of safety-critical channels. Call it within
    /// 1.2 s of a fault, after `set_suspected_faults`. An unchanged value has no effect.
    pub fn set_device_faults(&mut self, now: LocalTime, mut faults: DeviceFaults) {
        let alarms = [
            (Cue::MicrophoneLost, faults.is_microphone_lost),
            (Cue::EarpieceLost, faults.is_earpiece_lost),
            (Cue::TalkControlLost, faults.is_talk_control_lost),
        ];
        for (cue, is_active) in alarms {
            self.alarms.set_active(now, cue, is_active, &mut self.outputs);
        }
        faults.is_microphone_lost |= faults.is_talk_control_lost;
        if std::mem::replace(&mut self.device_faults, faults) != faults {
            let outputs = &mut self.outputs;
            self.connections.broadcast_message(HeadsetMessage::DeviceFaults(faults), outputs);
            self.update_supervision(now);
            if faults.is_talk_control_lost {
                self.release_talk(now);
            }
        }
    }

    /// Sets which devices have shown no sign of working for 100 ms. That sounds no alarm, but stops
    /// confirming speech paths, so the other members are warned within 2 s of the fault even if the
    /// network fails before `set_device_faults` is called.
    pub fn set_suspected_faults(&mut self, now: LocalTime, faults: DeviceFaults) {
        if self.supervision.set_suspected_faults(faults) {
            self.update_supervision(now);
        }
    }

    /// A relay assumes that a new session has no fault.
    pub(crate) fn report_device_faults(&mut self, connection: ConnectionId) {
        if self.device_faults != DeviceFaults::default() {
            let message = HeadsetMessage::DeviceFaults(self.device_faults);
            send_message(connection, message, &mut self.outputs);
        }
    }
}
