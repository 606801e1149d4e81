//! Speech goes only where its talker meant it to.

use quayvox_routing::{ChannelId, Revision};

use crate::analysis::model::{Right, RoutingModel};
use crate::analysis::statistics::Violations;
use crate::history::{HeadsetRecord, History, TalkEvent};
use crate::report::ViolationKind::WrongChannel;

pub fn check_talk_channels(history: &History, model: &RoutingModel, violations: &mut Violations) {
    for record in &history.headsets {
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
            TalkEvent::Sent { channel }
                if channel == ChannelId::from_alert_sender(self.record.user)
                    && !self.record.emergencies.presses.is_empty() => {}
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
