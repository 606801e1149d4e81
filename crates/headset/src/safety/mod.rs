//! Everything that keeps silence from being mistaken for "all clear".

mod alarms;
mod alert_table;
mod link_monitor;
mod lone_worker;
mod not_heard;
mod own_duty;
mod presence;
mod supervision;

use std::sync::Arc;

use quayvox_audio::Cue;
use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::{CaptureTime, Pong};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, UserId};

use crate::{Event, Headset};
pub(crate) use alarms::Alarms;
pub(crate) use alert_table::{Emergencies, StoredAlert};
use link_monitor::DatagramCounts;
pub(crate) use link_monitor::LinkMonitor;
pub(crate) use lone_worker::{LoneWorkerRecord, LoneWorkerTimer};
pub(crate) use not_heard::NotHeardWarning;
pub(crate) use own_duty::OwnDuty;
pub(crate) use presence::Presence;
use supervision::{LocalState, MemberChange};
pub(crate) use supervision::{MemberRecord, Supervision};

impl Headset {
    /// Tells the relays, and the members of safety-critical channels, that this headset leaves as planned. Keep
    /// driving the engine until `is_power_off_complete`, which takes at most 1 s.
    pub fn start_power_off(&mut self, now: LocalTime) {
        self.own_duty.start_power_off(now);
        self.supervision.start_power_off(now, self.transmitter.has_open_burst());
        self.requests.start_power_off(now);
        self.outputs.receipts.store_records(now, &mut self.store);
        self.connections.announce_change(now);
        self.update_member_alarms(now);
    }

    pub fn is_power_off_complete(&self, now: LocalTime) -> bool {
        (self.own_duty.is_power_off_complete(now)
            || self.connections.iter_active().next().is_none())
            && self.supervision.is_power_off_complete(now)
            && self.requests.is_power_off_complete(now, self.emergencies.has_unanswered_command())
    }

    /// Returns the name of a current or former member of a safety-critical channel.
    pub fn get_member_name(&self, user: UserId) -> Option<Arc<str>> {
        let mut channels = self.views.applied.iter().flat_map(|view| &view.channels);
        let speaker = channels.find_map(|channel| channel.speakers.get(&user));
        speaker.map(|speaker| &speaker.name).or(self.presence.names.get(&user)).cloned()
    }

    /// `sent_at` is the link clock's estimate for `pong`.
    pub(crate) fn confirm_link(
        &mut self,
        now: LocalTime,
        session_index: usize,
        pong: &Pong,
        sent_at: Option<CaptureTime>,
    ) {
        let session = &self.connections.sessions[session_index];
        if self
            .connections
            .get_primary()
            .is_some_and(|primary| primary.connection == session.connection)
        {
            let downlink = (
                session.link.get_received_count() as u32,
                session.link.get_expected_count() as u32,
            );
            let counts = [(pong.received_count, pong.expected_count), downlink];
            self.link_monitor.record_counts(DatagramCounts {
                connection: session.connection,
                link: session.link.get_index(),
                time: now,
                counts,
            });
        }
        let ping_sent_at = LocalTime::from_micros(pong.ping_sent_at_micros);
        if let Some(sent_at) = sent_at.filter(|_| self.views.applied.is_some()) {
            self.link_monitor.record_pong(now, ping_sent_at, sent_at);
            self.supervision.record_pong(ping_sent_at);
        }
    }

    /// Sounds the link alarm unless the messages that were just sent can reach a relay.
    pub(crate) fn probe_messages(&mut self, now: LocalTime) {
        if self.link_monitor.start_probe(now) {
            self.connections.broadcast_message(HeadsetMessage::Probe(()), &mut self.outputs);
        }
    }

    /// Returns when the link counts as lost, unless it is confirmed first.
    pub(crate) fn get_link_deadline(&self) -> LocalTime {
        self.link_monitor.get_deadline(self.connections.get_link_timeout())
    }

    pub(crate) fn update_link_alarm(&mut self, now: LocalTime) {
        if self.link_monitor.take_due_probe(now) {
            if self.link_monitor.is_probe_overdue(now) {
                self.connections.toggle_transport_link(now);
            }
            self.connections.broadcast_message(HeadsetMessage::Probe(()), &mut self.outputs);
        }
        let is_lost = now >= self.get_link_deadline();
        if self.alarms.set_active(now, Cue::LinkLost, is_lost, &mut self.outputs) {
            self.outputs.counters.link_alarm_count += u64::from(is_lost);
            if !is_lost {
                self.outputs.play_cue(Cue::LinkRestored);
                if self.supervision.is_active() {
                    self.own_duty.start_run();
                    self.update_duty();
                }
                self.connections.announce_change(now);
                self.connections.update(now, &mut self.outputs);
            }
        }
    }

    pub(crate) fn get_local_state(&self, now: LocalTime) -> LocalState {
        LocalState {
            talk_channel: self.transmitter.get_supervised_channel(),
            diverted_channel: (self.transmitter.get_diversion())
                .and_then(|_| self.find_selected_channel()),
            run: self.own_duty.get_duty().run,
            is_talking: self.is_talking(),
            device_faults: self.device_reports.get_faults(),
            is_link_up: self.link_monitor.carries_speech(now, self.connections.get_link_timeout()),
        }
    }

    /// States this headset's duty and talk channel, and stores its run, if those have changed.
    pub(crate) fn update_duty(&mut self) {
        let is_locked = self.supervision.is_powering_off() || !self.may_have_wearer;
        self.own_duty.set_wearer(self.wearer, is_locked);
        self.own_duty.set_faults(self.device_reports.get_faults());
        let duty = self.own_duty.get_duty();
        let (now, local) = (self.listener.input_at, self.transmitter.get_supervised_channel());
        if let Some(message) = self.device_reports.edit_details(|details| {
            (details.duty, details.is_powering_off) = (Some(duty), self.own_duty.is_powering_off());
            let stated = details.talk_channel.map(ChannelId);
            details.talk_channel =
                self.supervision.choose_stated_channel(now, stated, local).map(|id| id.0);
        }) {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
        if self.store.get_record().duty_run != duty.run {
            self.store.edit_record(|record| record.duty_run = duty.run);
        }
    }

    /// Adopts the primary's reports, after a new report, view or primary.
    pub(crate) fn update_presence_alarms(&mut self, now: LocalTime) {
        let Some(view) = &self.views.applied else { return };
        let channel = self
            .get_talk_channel()
            .filter(|channel| self.is_talking() && self.presence.has_listeners(*channel));
        self.presence.adopt_reports(view, &self.connections);
        self.presence.iter_reports().for_each(|report| self.supervision.apply_report(now, report));
        for report in self.presence.iter_received_reports() {
            self.supervision.apply_final_report(report);
        }
        let is_partitioned = self.presence.is_partitioned();
        self.alarms.set_active(now, Cue::MembersUnreachable, is_partitioned, &mut self.outputs);
        if channel.is_some_and(|channel| !self.presence.has_listeners(channel)) {
            self.outputs.play_cue(Cue::NoListeners);
        }
        self.update_member_alarms(now);
    }

    pub(crate) fn update_supervision(&mut self, now: LocalTime) {
        if self.supervision.is_active()
            || self.alarms.iter_active().any(|cue| cue == Cue::MemberDropped)
        {
            self.update_member_alarms(now);
        }
    }

    fn update_member_alarms(&mut self, now: LocalTime) {
        self.update_duty();
        let local = self.get_local_state(now);
        let (alarms, outputs) = (&mut self.alarms, &mut self.outputs);
        let has_emergency_voice = |user| self.emergencies.carries_voice(user);
        let needs_ping = self.supervision.update_members(
            now,
            local,
            has_emergency_voice,
            |channel, user, change| match change {
                MemberChange::Contacted(device_tag) if self.config.reports_frames => {
                    outputs.emit_event(Event::MemberContacted { channel, user, device_tag })
                }
                MemberChange::Contacted(_) => {}
                MemberChange::Lost => {
                    outputs.emit_event(Event::MemberDropped { channel, user });
                    outputs.receipts.record_alarm(now, Cue::MemberDropped, true, Some(user));
                    alarms.raise_alarm(now, Cue::MemberDropped, outputs);
                }
                MemberChange::Left => {
                    outputs.emit_event(Event::MemberLeft { channel, user });
                    outputs.play_cue(Cue::MemberLeft);
                }
            },
        );
        if needs_ping {
            self.connections.poll_primary(now);
        }
        let has_lost_members = self.supervision.iter_lost_members().next().is_some();
        self.alarms.set_active(now, Cue::MemberDropped, has_lost_members, &mut self.outputs);
        if let Some(mut members) =
            self.supervision.take_changed_members(&self.store.get_record().supervised_members)
        {
            for member in &mut members {
                member.name =
                    self.get_member_name(UserId(member.user)).as_deref().unwrap_or_default().into();
            }
            self.store.edit_record(|record| record.supervised_members = members);
        }
    }
}
