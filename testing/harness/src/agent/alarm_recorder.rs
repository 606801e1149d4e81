//! Records when each warning alarm of a headset sounds and ends.

use quayvox_headset::{Cue, Event, Status};

use crate::history::{AlarmKind, AlarmRecord};
use crate::time::{HarnessTime, Interval};

#[derive(Default)]
pub(crate) struct AlarmRecorder {
    pub records: Vec<AlarmRecord>,
    active_indices: Vec<usize>,
}

impl AlarmRecorder {
    pub fn record_event(&mut self, now: HarnessTime, event: &Event) {
        let kind = match *event {
            Event::Cue(Cue::LinkLost) => AlarmKind::Link,
            Event::Cue(Cue::MembersUnreachable) => AlarmKind::Partition,
            Event::Cue(cue) if is_device_cue(&cue) => AlarmKind::Device,
            Event::MemberDropped { channel, user } => AlarmKind::Member { channel, user },
            _ => return,
        };
        if self.active_indices.iter().all(|index| self.records[*index].kind != kind) {
            self.active_indices.push(self.records.len());
            self.records
                .push(AlarmRecord { kind, interval: Interval::new(now, HarnessTime::NEVER) });
        }
    }

    pub fn has_active_alarms(&self) -> bool {
        !self.active_indices.is_empty()
    }

    /// Ends the alarms that `status` lacks. It is `None` at a power-off.
    pub fn end_alarms(&mut self, now: HarnessTime, status: Option<&Status>) {
        self.active_indices.retain(|index| {
            let record = &mut self.records[*index];
            let is_active = status.is_some_and(|status| match record.kind {
                AlarmKind::Link => status.alarms.contains(&Cue::LinkLost),
                AlarmKind::Partition => status.alarms.contains(&Cue::MembersUnreachable),
                AlarmKind::Device => status.alarms.iter().any(is_device_cue),
                AlarmKind::Member { channel, user } => {
                    status.alarms.contains(&Cue::MemberDropped)
                        && status.lost_members.contains(&(channel, user))
                }
            });
            if !is_active {
                record.interval.end = now;
            }
            is_active
        });
    }
}

fn is_device_cue(cue: &Cue) -> bool {
    matches!(cue, Cue::MicrophoneLost | Cue::TalkControlLost)
}
