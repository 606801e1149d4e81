//! What the relays are told about this device. A new session assumes no fault, and no details.

use quayvox_audio::Cue;
use quayvox_protocol::access::{DeviceDetails, DeviceFaults, HeadsetMessage, SoftwareVersion};

pub(crate) struct DeviceReports {
    faults: DeviceFaults,
    details: DeviceDetails,
}

/// Returns each alarm of a device, and whether `faults` make it sound.
pub(crate) fn list_fault_alarms(faults: DeviceFaults) -> [(Cue, bool); 3] {
    [
        (Cue::MicrophoneLost, faults.is_microphone_lost),
        (Cue::EarpieceLost, faults.is_earpiece_lost),
        (Cue::TalkControlLost, faults.is_talk_control_lost),
    ]
}

impl DeviceReports {
    pub fn new() -> Self {
        let details = DeviceDetails {
            software_version: SoftwareVersion::CURRENT,
            ..DeviceDetails::default()
        };
        Self { faults: DeviceFaults::default(), details }
    }

    pub fn get_faults(&self) -> DeviceFaults {
        self.faults
    }

    pub fn get_battery_percent(&self) -> Option<u32> {
        self.details.battery_percent
    }

    /// Returns the message for both relays, if the faults have changed.
    pub fn set_faults(&mut self, mut faults: DeviceFaults) -> Option<HeadsetMessage> {
        faults.is_microphone_lost |= faults.is_talk_control_lost;
        (std::mem::replace(&mut self.faults, faults) != faults)
            .then_some(HeadsetMessage::DeviceFaults(faults))
    }

    /// Returns the message for both relays, if `edit` has changed anything.
    pub fn edit_details(
        &mut self,
        edit: impl FnOnce(&mut DeviceDetails),
    ) -> Option<HeadsetMessage> {
        let previous = self.details;
        edit(&mut self.details);
        (self.details != previous).then_some(HeadsetMessage::DeviceDetails(self.details))
    }

    /// Yields the messages for a new session.
    pub fn iter_messages(&self) -> impl Iterator<Item = HeadsetMessage> {
        let faults = (self.faults != DeviceFaults::default()).then_some(self.faults);
        faults
            .map(HeadsetMessage::DeviceFaults)
            .into_iter()
            .chain([HeadsetMessage::DeviceDetails(self.details)])
    }
}
