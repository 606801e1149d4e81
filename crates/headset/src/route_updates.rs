//! Derives the headset's routes from its view, its alerts, its lock and its call, and passes each
//! change to the other parts of the engine.

use std::sync::Arc;

use quayvox_audio::Cue;
use quayvox_protocol::access::{
    Alert, DeviceDetails, HeadsetMessage, RequestAction, RequestKind, choose_pooled_headset_id,
};
use quayvox_protocol::datagram::StreamId;
use quayvox_protocol::time::LocalTime;
use quayvox_routing::{ChannelId, Route, UserId, UserKind, Verdict, View};
use rand::RngExt;

use crate::device_lock::{CONTACT_CHECK, HoldingChange};
use crate::own_rights::decode_view;
use crate::private_call::{find_answered_continuation, find_continuation};
use crate::requests::RequestResult;
use crate::routes::{remove_all_routes, remove_call};
use crate::safety::Supervision;
use crate::talk::Diversion;
use crate::view_cues::collect_view_cues;
use crate::{Event, Headset, Volume};

/// Returns the call of `view` that takes the talk button from `channel`, a call of `previous`.
fn follow_call(channel: ChannelId, previous: &View, view: &View) -> Option<ChannelId> {
    let ([old, new], call) = (find_continuation(previous, view)?, view.call.as_ref()?.call?);
    (old == channel && (call.is_answered || call.caller == view.user.id)).then_some(new)
}

impl Headset {
    /// Clears the audio that `view` revokes, and only then acknowledges it.
    pub(crate) fn apply_view(&mut self, now: LocalTime, view: Arc<View>) {
        if let Some(restored) = self.call.restored_channel
            && let Some(stored) =
                decode_view(&self.store).filter(|old| old.revision < view.revision)
        {
            self.call.restored_channel = follow_call(restored, &stored, &view).or(Some(restored));
        }
        let view = self.rights.store_view(view, &mut self.store);
        let previous = self.views.set_applied(view.clone());
        self.connections
            .set_supervised(now, view.channels.iter().any(|channel| channel.safety_critical));
        let change = self.lock.apply_view(&view, self.requests.has_request(RequestKind::SignIn));
        if let Some(change) = change {
            self.clear_holder_state(now, previous.as_deref(), &view, change);
        }
        if view.user.call.is_none() && self.store.get_record().left_call.is_some() {
            self.store.edit_record(|record| record.left_call = None);
        }
        // A call that still rings may be a new one.
        if let Some([old, new]) =
            previous.as_ref().and_then(|previous| find_continuation(previous, &view))
            && self.store.get_record().left_call == Some(old.0)
            && find_answered_continuation(&view).is_some()
        {
            self.leave_call(now, new);
        }
        let (was_talking, previous_wearer) = (self.is_talking(), self.wearer);
        self.apply_routes(now, &view, true);
        if self.wearer.is_some() && self.wearer == previous_wearer {
            for cue in
                collect_view_cues(previous.as_deref(), &view, was_talking && !self.is_talking())
            {
                self.outputs.play_cue(cue);
            }
        }
        self.views.schedule_confirmation(self.listener.speech_ends_at, view.revision);
        self.confirm_view(now);
        // A locked device only repeats the departure of its last wearer.
        if self.wearer.is_some() || view.user.kind == UserKind::Device {
            self.supervision.apply_view(now, &view);
        }
        self.update_link_alarm(now);
        self.update_presence_alarms(now);
    }

    /// Call it after a change to anything, other than the view, that `get_routes` depends on.
    pub(crate) fn update_routes(&mut self, now: LocalTime) {
        match self.views.applied.clone() {
            Some(view) => self.apply_routes(now, &view, false),
            None => {
                self.store_lock();
                self.update_alert_sender();
            }
        }
    }

    /// Before the first view, the stored one names the holder.
    pub(crate) fn update_alert_sender(&mut self) {
        let view = self.views.applied.clone().or_else(|| decode_view(&self.store).map(Arc::new));
        if let Some(view) = view {
            let sender = self.lock.get_alert_sender(&view);
            self.emergencies.set_user(sender);
            self.may_have_wearer =
                sender != self.config.user || self.lock.get_wearer(&view).is_some();
        }
    }

    fn store_lock(&mut self) {
        if self.store.get_record().lock != *self.lock.get_record() {
            self.store.edit_record(|record| record.lock = self.lock.get_record().clone());
        }
    }

    fn apply_routes(&mut self, now: LocalTime, view: &Arc<View>, is_new_view: bool) {
        self.store_lock();
        self.update_alert_sender();
        if let Some(channel) = self.call.take_abandoned_call(view)
            && self.transmitter.get_diversion() != Some(Diversion::Channel(channel))
        {
            self.leave_call(now, channel);
        }
        let (mut routes, wearer) = (view.clone(), self.lock.get_wearer(view));
        if wearer.is_none() {
            remove_all_routes(&mut routes);
        } else {
            remove_call(&mut routes, self.find_hidden_call());
            self.add_alert_channels(&mut routes);
            self.views.talker_names.extend_view(&mut routes);
        }
        if routes.profile != self.config.profile {
            Arc::make_mut(&mut routes).profile = self.config.profile;
        }
        self.add_evacuation_channels(&mut routes);
        let settings = self.lock.pending_settings.take_if(|_| wearer.is_some());
        let previous = self.routes.replace(routes.clone());
        let has_new_wearer =
            std::mem::replace(&mut self.wearer, wearer) != wearer || previous.is_none();
        if is_new_view || has_new_wearer || previous.as_ref() != Some(&routes) {
            self.listener.apply_view(&routes, &mut self.outputs);
            self.outputs.receipts.apply_view(&routes);
            if is_new_view {
                self.outputs.emit_event(Event::ViewApplied(view.clone()));
            }
            if !(is_new_view && Arc::ptr_eq(view, &routes)) {
                self.outputs.emit_event(Event::RoutesChanged(routes.clone()));
            }
            let (transmitter, mut context) = self.borrow_transmitter();
            if let (Some(Diversion::Channel(old)), Some(previous)) =
                (transmitter.get_diversion(), &previous)
                && let Some(new) = follow_call(old, previous, &routes)
                && !has_new_wearer
            {
                transmitter.set_diversion(Some(Diversion::Channel(new)), &mut context);
            }
            transmitter.apply_routes(previous.as_deref(), view, &mut context);
            if has_new_wearer {
                self.announce_wearer(now, view);
            }
            self.uplink.view = Some(routes.clone());
        }
        self.update_call(now, &routes);
        self.report_lock(view);
        self.report_answered_sender();
        self.report_selection(view);
        self.send_requests(now);
        // An emergency during the sign-in has not reached the new holder's crew.
        if settings
            .and_then(|settings| settings.alert_sender)
            .is_some_and(|user| user != view.user.id)
        {
            self.raise_emergency(now);
        }
    }

    /// Returns whether only the lock keeps the device from playing `route`.
    pub(crate) fn is_locked_out_of(&self, route: &Route) -> bool {
        let view = self.views.applied.as_ref();
        self.wearer.is_none() && view.is_some_and(|view| view.check_gate(route) == Verdict::Pass)
    }

    fn report_lock(&mut self, view: &View) {
        let is_locked = self.wearer.is_none() && self.lock.has_current_holder(view);
        self.lock.was_locked_since_pong |= self.wearer.is_none();
        let edit = |details: &mut DeviceDetails| details.is_locked = is_locked;
        if let Some(message) = self.device_reports.edit_details(edit) {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }

    pub(crate) fn report_selection(&mut self, view: &View) {
        let channel = (view.user.kind == UserKind::Browser)
            .then(|| self.find_selected_channel().map_or(0, |id| id.0));
        let edit = |details: &mut DeviceDetails| details.selected_channel = channel;
        if let Some(message) = self.device_reports.edit_details(edit) {
            self.connections.broadcast_message(message, &mut self.outputs);
        }
    }

    /// A new holder gets neither the previous one's settings nor the alerts of another crew.
    fn clear_holder_state(
        &mut self,
        now: LocalTime,
        previous: Option<&View>,
        view: &View,
        change: HoldingChange,
    ) {
        if change == HoldingChange::Replaced {
            self.end_selection_check();
            self.listener.volume = Volume::default();
            self.store
                .edit_record(|record| (record.talk_selection, record.volume) = Default::default());
            self.transmitter.clear_selection(&mut self.outputs);
            if self.lock.suspends_selection {
                self.transmitter.suspend_selection();
                self.lock.has_selection_reset = true;
            }
            self.supervision.take_restored_members();
        }
        if previous.is_some_and(|previous| previous.user.id == view.user.id) {
            return;
        }
        let settings = self.lock.pending_settings.unwrap_or_default();
        self.update_alert_sender();
        if change == HoldingChange::Replaced {
            if !settings.has_lone_worker_interval {
                self.lone_worker.restore_device_interval(now);
            }
            self.store.edit_record(|record| record.lone_worker = self.lone_worker.get_record());
        }
        // A diversion from before the restart belongs to the previous holder.
        let Some(previous) = previous else {
            if self.call.started_at.take().is_some() {
                self.call.restored_channel = None;
                self.divert_talk(None);
            }
            return;
        };
        self.emergencies.discard_received_alerts();
        self.update_siren(now);
        let had_holder = previous.user.kind != UserKind::Device;
        let resets_mode =
            !settings.has_talk_mode && (had_holder || change == HoldingChange::Replaced);
        let talk_mode = self.config.talk_mode;
        let (transmitter, mut context) = self.borrow_transmitter();
        if had_holder {
            transmitter.close_emergency_microphone(now, &mut context);
        }
        if resets_mode {
            transmitter.set_mode(now, talk_mode, &mut context);
        }
    }

    fn announce_wearer(&mut self, now: LocalTime, view: &Arc<View>) {
        if self.lock.is_pooled(view) {
            self.outputs.emit_event(Event::HolderChanged { user: self.wearer });
            self.outputs.play_cue(self.wearer.map_or(Cue::SignedOut, |_| Cue::SignedIn));
        }
        if self.wearer.is_none() {
            return self.announce_sign_out(now, false);
        }
        collect_view_cues(None, view, false).into_iter().for_each(|cue| self.outputs.play_cue(cue));
        if self.lock.is_pooled(view) {
            // The other members ignore a stream once it has departed.
            let headset = choose_pooled_headset_id(self.config.headset, &view.user);
            let stream = StreamId::new(headset, self.rng.random());
            self.uplink.start_stream(self.rng.random(), stream, self.rng.random());
            self.supervision = Supervision::new(stream, self.supervision.take_restored_members());
            self.supervision.apply_view(now, view);
            if self.own_duty.is_powering_off() {
                self.supervision.start_power_off(now, false);
            }
            self.update_presence_alarms(now);
            self.alarms.clear_acknowledgements(now);
        }
    }

    /// For the members of safety-critical channels, a locked device has left as planned.
    pub(crate) fn announce_sign_out(&mut self, now: LocalTime, cuts_burst: bool) {
        self.supervision.start_power_off(now, cuts_burst);
        self.update_duty();
        self.connections.announce_change(now);
    }

    fn update_call(&mut self, now: LocalTime, routes: &View) {
        let (mut diversion, user) = (self.transmitter.get_diversion(), routes.user.id);
        if let Some(version) =
            self.call.started_at.take_if(|version| *version <= routes.revision.version)
            && diversion == Some(Diversion::Pending)
        {
            let restored = self.call.restored_channel.take();
            let slice = routes.call.as_ref().filter(|slice| match restored {
                Some(channel) => slice.id == channel,
                None => {
                    slice.call.is_some_and(|call| call.caller == user || call.is_answered)
                        && slice.changed_at >= version
                }
            });
            diversion = slice.map(|slice| Diversion::Channel(slice.id));
            if diversion.is_none() {
                self.outputs.play_cue(Cue::CallEnded);
                let (transmitter, mut context) = self.borrow_transmitter();
                transmitter.abandon_call(&mut context);
            }
            self.divert_talk(diversion);
        }
        let has_button = routes
            .call
            .as_ref()
            .is_some_and(|slice| diversion == Some(Diversion::Channel(slice.id)));
        self.call.update_status(now, routes, has_button, &mut self.outputs);
    }

    pub(crate) fn divert_talk(&mut self, diversion: Option<Diversion>) {
        let (transmitter, mut context) = self.borrow_transmitter();
        transmitter.set_diversion(diversion, &mut context);
        self.report_answered_sender();
    }

    /// Leaves the call at once, and asks the control group to end it.
    pub(crate) fn leave_call(&mut self, now: LocalTime, channel: ChannelId) {
        self.store.edit_record(|record| record.left_call = Some(channel.0));
        self.requests.push_request(now, self.rng.random(), RequestAction::EndCall(channel.0));
    }

    /// Returns the call that the user has left, unless the view has no call. Only the control group
    /// knows whether another call continues it.
    pub(crate) fn find_left_call(&self) -> Option<ChannelId> {
        let channel = self.store.get_record().left_call.map(ChannelId);
        channel.filter(|_| self.views.applied.as_ref().is_none_or(|view| view.user.call.is_some()))
    }

    /// Like `find_left_call`. Until a hang-up has its reply, a continuation may be that of the same call.
    pub(crate) fn find_hidden_call(&self) -> Option<ChannelId> {
        let left_call = self.find_left_call()?;
        self.views.applied.as_deref().and_then(find_answered_continuation).or(Some(left_call))
    }

    pub(crate) fn send_requests(&mut self, now: LocalTime) {
        let is_resumption_due = !self.requests.has_request(RequestKind::SignIn)
            && (!self.lock.has_unresolved_resumption() || self.requests.may_reconcile(now));
        if is_resumption_due
            && self.views.applied.is_some()
            && let Some(action) = self.lock.start_resumption()
        {
            self.store_lock();
            self.requests.push_request(now, self.rng.random(), action);
        }
        let view = self.views.applied.as_deref();
        if self.requests.may_reconcile(now)
            && let Some(view) = view
        {
            let left_call = self.find_left_call();
            let sign_out = self.lock.needs_sign_out(view).then_some(RequestAction::SignOut(()));
            let answer = self.call.get_status().filter(|status| {
                let call = view.call.as_ref().and_then(|slice| slice.call);
                status.has_talk_button
                    && call.is_some_and(|call| call.callee == view.user.id && !call.is_answered)
            });
            let answer = answer.map(|status| RequestAction::AnswerCall(status.channel.0));
            let check = self.lock.needs_contact_check().then_some(CONTACT_CHECK);
            if let Some(action) =
                sign_out.or(left_call.map(|id| RequestAction::EndCall(id.0))).or(answer).or(check)
            {
                self.requests.push_request(now, self.rng.random(), action);
            }
        }
        if let Some(request) =
            self.requests.poll_request(now, view.map(|_| self.lock.get_device_version()))
        {
            self.connections.broadcast_message(HeadsetMessage::Request(request), &mut self.outputs);
        }
    }

    pub(crate) fn finish_request(
        &mut self,
        now: LocalTime,
        action: RequestAction,
        result: RequestResult,
    ) {
        let is_resuming = matches!(action, RequestAction::ResumeHolding(_))
            || self.lock.find_resumed_owner().is_some();
        self.lock.record_result(&action, &result, self.requests.has_request(RequestKind::SignIn));
        let kind = action.get_kind();
        let is_latest = !self.requests.has_request(kind);
        if is_latest && action == CONTACT_CHECK {
            self.lock.record_contact_check(&result);
        }
        if let RequestAction::EndCall(id) = action
            && matches!(result, RequestResult::Accepted(_) | RequestResult::Rejected(_))
            && self.store.get_record().left_call == Some(id)
            && self.views.applied.as_ref().is_some_and(|view| view.user.call != Some(ChannelId(id)))
        {
            self.store.edit_record(|record| record.left_call = None);
        }
        let is_calling = is_latest && self.transmitter.get_diversion() == Some(Diversion::Pending);
        let is_unconfirmed = matches!(result, RequestResult::Unconfirmed(_));
        match (kind, result) {
            (RequestKind::StartCall, RequestResult::Accepted(version)) if is_calling => {
                self.call.started_at = Some(version)
            }
            (RequestKind::SignIn, _) if self.wearer.is_some() || is_resuming => {}
            (RequestKind::StartCall, RequestResult::Accepted(version)) => {
                self.call.abandoned_at = Some(version)
            }
            (RequestKind::StartCall, _) if !is_calling => {}
            (
                RequestKind::StartCall | RequestKind::SignIn,
                RequestResult::Rejected(reason)
                | RequestResult::TimedOut(reason)
                | RequestResult::Unconfirmed(reason),
            ) => {
                let is_call = kind == RequestKind::StartCall;
                if is_unconfirmed {
                    self.outputs.emit_event(Event::RequestUnconfirmed { kind, reason });
                    self.outputs.play_cue(if is_call { Cue::CallEnded } else { Cue::SignedOut });
                } else {
                    self.outputs.emit_event(Event::RequestRefused { kind, reason });
                    self.outputs.play_cue(Cue::RequestRefused);
                }
                if is_call {
                    let (transmitter, mut context) = self.borrow_transmitter();
                    transmitter.abandon_call(&mut context);
                }
            }
            _ => {}
        }
        self.update_routes(now);
    }

    pub(crate) fn offer_alerts(&mut self, now: LocalTime) {
        if self.get_routes().is_some_and(|view| !view.user.dispatcher) {
            self.emergencies.cancel_acknowledgements();
        }
        let mut has_sent = false;
        let user = self.emergencies.get_user();
        self.emergencies.handle_timeout(now, self.build_location(now), |mut message| {
            has_sent = true;
            if let HeadsetMessage::OfferAlert(alert) = &mut message
                && alert.id.user == user.0
                && alert.is_open()
            {
                self.connections.locate_alert(now, alert);
            }
            self.connections.broadcast_message(message, &mut self.outputs)
        });
        if has_sent {
            self.probe_messages(now);
        }
        self.update_unheard_alarm(now);
        if let Some(alerts) = self.emergencies.poll_write(now) {
            let ended = self.emergencies.collect_ended_ids();
            self.store.edit_record(|record| (record.alerts, record.ended_alerts) = (alerts, ended));
        }
    }

    pub(crate) fn handle_alert(&mut self, now: LocalTime, alert: Alert) {
        if self.emergencies.restore_voice(now, &alert) {
            self.update_routes(now);
        }
        let was_escalated = self.emergencies.has_escalated_alert(UserId(alert.id.user));
        if self.emergencies.merge_alert(now, &alert) {
            self.outputs.emit_event(Event::Alert(alert.clone()));
            let sender = Some(UserId(alert.id.user));
            self.outputs.receipts.record_alarm(now, Cue::Emergency, alert.is_open(), sender);
            if alert.is_open() {
                self.alarms.raise_alarm(now, Cue::Emergency, &mut self.outputs);
            } else {
                self.update_siren(now);
                self.report_acknowledgement(UserId(alert.id.user));
            }
            self.update_routes(now);
        }
        if !was_escalated {
            self.report_escalation(alert);
        }
        self.offer_alerts(now);
    }
}
