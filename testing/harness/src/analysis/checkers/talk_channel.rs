//! Speech goes only where its talker meant it to.

use quayvox_routing::{ChannelId, Revision};

use crate::analysis::model::{Right, RoutingModel};
use crate::analysis::statistics::Violations;
use crate::history::{HeadsetRecord, History, TalkEvent};
use crate::report::ViolationKind::WrongChannel;

/// 10 s, and slack for the last frame of each interruption and for a late timer.
const MAX_EMERGENCY_FRAME_COUNT: usize = 540;

pub fn check_talk_channels(history: &History, model: &RoutingModel, violations: &mut Violations) {
    for record in &history.headsets {
        check_open_microphone(record, violations);
        let mut checker =
            TalkChecker { history, model, record, intent: None, announced: None, target: None };
        for (index, event) in record.talk_events.iter().enumerate() {
            let previous = record.talk_events[..index].last();
            if let Err(reason) = checker.check_event(*event, previous) {
                violations.record_violation(WrongChannel, || {
                    format!("user {}, talk event {index}: {reason}", record.user)
                });
            }
        }
    }
}

/// Each press opens the microphone for 10 s in all, and none is open before the first.
fn check_open_microphone(record: &HeadsetRecord, violations: &mut Violations) {
    let presses = &record.emergencies.presses;
    let mut frame_counts = vec![0; presses.len() + 1];
    for burst in record.bursts.iter().filter(|burst| burst.channel.is_emergency()) {
        for run in &burst.captures {
            for index in run.first_frame_index..run.first_frame_index + run.frame_count {
                let end = burst.get_capture_time(index + 1);
                frame_counts[presses.partition_point(|time| *time <= end)] += 1;
            }
        }
    }
    for (press_count, frame_count) in frame_counts.into_iter().enumerate() {
        if frame_count > press_count.min(1) * MAX_EMERGENCY_FRAME_COUNT {
            violations.record_violation(WrongChannel, || {
                let user = record.user;
                format!(
                    "user {user} sent {frame_count} emergency frames after {press_count} presses"
                )
            });
        }
    }
}

struct TalkChecker<'a> {
    history: &'a History,
    model: &'a RoutingModel,
    record: &'a HeadsetRecord,
    /// The wearer's last selection, or else the headset's first, with its view's revision.
    intent: Option<(ChannelId, Revision)>,
    announced: Option<ChannelId>,
    /// What was announced when the latest burst began.
    target: Option<ChannelId>,
}

impl TalkChecker<'_> {
    fn check_event(
        &mut self,
        event: TalkEvent,
        previous: Option<&TalkEvent>,
    ) -> Result<(), String> {
        match event {
            TalkEvent::Announced { channel, view_index } => {
                self.announced = channel;
                let Some(channel) = channel else { return Ok(()) };
                let revision =
                    self.record.views.get(view_index).ok_or("no view is applied")?.revision;
                if self.intent.is_none() || previous == Some(&TalkEvent::Selected { channel }) {
                    self.intent = Some((channel, revision));
                }
                return self.check_successor(channel, revision);
            }
            TalkEvent::BurstStarted => self.target = self.announced,
            // `check_open_microphone` bounds these.
            TalkEvent::Sent { channel }
                if channel == ChannelId::from_alert_sender(self.record.user) => {}
            TalkEvent::Sent { channel } if Some(channel) != self.target => {
                return Err(format!("sent on channel {channel}, but announced {:?}", self.target));
            }
            TalkEvent::Selected { .. } | TalkEvent::Sent { .. } => {}
        }
        Ok(())
    }

    /// A headset may follow a move by itself, but never onto a priority channel, nor to a right that
    /// its wearer already had and did not select.
    fn check_successor(&self, channel: ChannelId, revision: Revision) -> Result<(), String> {
        let Some((selected, selected_at)) = self.intent.filter(|intent| intent.0 != channel) else {
            return Ok(());
        };
        let mut channels = self.history.population.channels.iter();
        let has_priority = channels.any(|spec| spec.id == channel && spec.priority);
        let was_held = self.model.iter_spans(self.record.user, Right::Speak(channel)).any(|span| {
            span.is_certain && [selected_at, revision].iter().all(|at| span.revisions.contains(at))
        });
        if has_priority || was_held {
            return Err(format!("changed from channel {selected} to {channel} at {revision}"));
        }
        Ok(())
    }
}
