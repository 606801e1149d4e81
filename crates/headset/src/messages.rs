//! Handles the reliable messages from relays.

use std::sync::Arc;

use prost::Message;
use quayvox_audio::Cue;
use quayvox_protocol::access::{DecodeMessageError, HeadsetMessage, RefusalReason, RelayMessage};
use quayvox_protocol::machine::MessageEndpoint;
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{
    ConnectionId, ENROLMENT_REMEDY, Identity, TransportCommand, TransportEvent,
};
use quayvox_routing::{ApplyViewError, Topology, ViewUpdate};

use crate::connection::send_message;
use crate::own_rights::record_enrolment;
use crate::{Event, Headset};

impl MessageEndpoint for Headset {
    fn handle_transport(&mut self, now: LocalTime, event: TransportEvent) {
        self.listener.input_at = now;
        let (connections, outputs) = (&mut self.connections, &mut self.outputs);
        match event {
            TransportEvent::Connected { connection, .. }
            | TransportEvent::Message { connection, .. }
                if self.instance.is_replaced() =>
            {
                outputs.commands.push_back(TransportCommand::Close { connection });
            }
            TransportEvent::Connected { connection, peer, address, keys, .. } => {
                let applied = self.views.get_revision();
                connections.handle_connected(
                    now,
                    peer,
                    (connection, address, keys),
                    (applied, self.store.get_record().may_be_revoked),
                    outputs,
                );
                self.views.add_connection(connection, |connection| connections.is_open(connection));
            }
            TransportEvent::ConnectFailed { peer: Identity::Relay(relay), reason } => {
                // One relay with old credentials of its own must not alarm a working headset.
                if reason.contains(ENROLMENT_REMEDY) && self.alarms.is_link_lost() {
                    self.alarms.set_active(now, Cue::CredentialsRefused, true, outputs);
                }
                connections.handle_connect_failed(now, relay, reason, outputs);
            }
            TransportEvent::ConnectFailed { .. } => {}
            TransportEvent::Closed { connection } => {
                connections.handle_closed(now, connection);
            }
            TransportEvent::Message { connection, message } => match RelayMessage::decode(&message)
            {
                Ok(message) => self.handle_message(now, connection, message),
                Err(DecodeMessageError::UnknownKind) => {}
                Err(_) => outputs.counters.malformed_message_count += 1,
            },
        }
        self.update_connections(now);
    }

    fn poll_transport(&mut self) -> Option<TransportCommand> {
        self.outputs.commands.pop_front()
    }
}

impl Headset {
    fn handle_message(&mut self, now: LocalTime, connection: ConnectionId, message: RelayMessage) {
        let (connections, outputs) = (&mut self.connections, &mut self.outputs);
        match message {
            RelayMessage::Attached(attached) => {
                self.alarms.set_active(now, Cue::CredentialsRefused, false, outputs);
                connections.handle_attached(now, connection, attached, outputs);
                send_message(
                    connection,
                    HeadsetMessage::Instance(self.instance.build_message(now)),
                    outputs,
                );
                if connections.iter_active().any(|session| session.connection == connection) {
                    record_enrolment(&mut self.store, true);
                    self.verify_selection(now, attached.selection_serial);
                    self.link_monitor.record_attachment();
                    self.emergencies.expedite_offers(now);
                }
                for message in self.device_reports.iter_messages() {
                    send_message(connection, message, &mut self.outputs);
                }
                if let Some(confirmation) = self.rights.build_confirmation() {
                    send_message(connection, confirmation, &mut self.outputs);
                }
                self.offer_alerts(now);
                self.update_evacuations(now);
            }
            RelayMessage::Refused(refused) => {
                // A relay that refuses a new connection may only be behind.
                let is_attached =
                    connections.iter_active().any(|session| session.connection == connection);
                if refused.reason() == RefusalReason::NotEnrolled {
                    if is_attached {
                        self.listener.discard_audio(|_| true, outputs);
                    }
                    if is_attached || connections.iter_active().next().is_none() {
                        record_enrolment(&mut self.store, false);
                    }
                }
                connections.handle_refused(now, connection, refused.reason(), outputs)
            }
            RelayMessage::Replaced(successor) => {
                self.instance.record_replacement(now, successor);
                let mut ended = vec![connection];
                if self.instance.is_replaced() {
                    self.store.is_replaced = true;
                    ended.extend(connections.sessions.iter().map(|session| session.connection));
                    outputs.emit_event(Event::Replaced);
                }
                for connection in ended {
                    if connections.handle_closed(now, connection).is_some() {
                        outputs.commands.push_back(TransportCommand::Close { connection });
                    }
                }
            }
            RelayMessage::Dormant(()) => {
                self.presence.remove_reports(connection);
                self.alert_channels.retire_report(connection);
            }
            RelayMessage::Drain(()) => connections.handle_drain(now, connection),
            RelayMessage::Topology(bytes) => match Topology::decode(&bytes).map(Arc::new) {
                Ok(topology) => self.update_topology(now, topology),
                Err(_) => outputs.counters.malformed_message_count += 1,
            },
            RelayMessage::Rights(statement) => self.rights.record_statement(statement),
            RelayMessage::RequestRights(()) => {
                let statement = self.rights.get_statement().cloned().unwrap_or_default();
                send_message(connection, HeadsetMessage::Rights(statement), outputs);
            }
            RelayMessage::View(update) => {
                self.handle_view_update(now, Some(connection), update);
                if let Some(update) = self.views.early_update.take() {
                    self.handle_view_update(now, None, update);
                }
            }
            RelayMessage::Alert(alert) => self.handle_alert(now, alert),
            RelayMessage::AlertChannels(update) => {
                self.alert_channels.apply_update(connection, &update, |id| connections.is_open(id));
                self.update_routes(now);
            }
            RelayMessage::ReceiptStatus(status) => {
                outputs.receipts.handle_status(now, &status, &mut self.store)
            }
            RelayMessage::Reply(reply) => {
                if let Some(version) = self.requests.take_late_call(&reply) {
                    self.call.abandoned_at = Some(version);
                    self.update_routes(now);
                } else if let Some((action, result)) = self.requests.handle_reply(now, reply) {
                    self.finish_request(now, action, result);
                }
                self.send_requests(now);
            }
            RelayMessage::Evacuations(copies) => self.handle_evacuations(now, connection, copies),
            RelayMessage::EvacuationRefusal(refusal) => {
                self.handle_evacuation_refusal(connection, refusal)
            }
            RelayMessage::MessageChunk(chunk) => self.handle_message_chunk(now, chunk),
            RelayMessage::ProbeReply(()) => {
                self.link_monitor.record_probe_reply();
                self.update_link_alarm(now);
            }
            RelayMessage::Duty(register) => {
                self.own_duty.handle_register(register);
                self.update_duty();
            }
            RelayMessage::Reachability(report) => {
                self.presence.record_report(connection, *report);
                self.update_presence_alarms(now);
            }
        }
    }

    pub(crate) fn handle_view_record(&mut self, now: LocalTime, body: &[u8]) {
        match ViewUpdate::decode(body) {
            Ok(update) => self.handle_view_update(now, None, update),
            Err(_) => self.outputs.counters.malformed_message_count += 1,
        }
    }

    /// `connection` is `None` for an update from a datagram.
    fn handle_view_update(
        &mut self,
        now: LocalTime,
        connection: Option<ConnectionId>,
        update: ViewUpdate,
    ) {
        match self.views.resolve_update(connection, &update) {
            Ok(Some(view))
                if [Some(view.user.id), view.user.device].contains(&Some(self.config.user)) =>
            {
                self.apply_view(now, view)
            }
            Ok(None) => {}
            Err(ApplyViewError::BaseMismatch(_)) => match connection {
                Some(connection) => {
                    send_message(connection, HeadsetMessage::RequestView(()), &mut self.outputs)
                }
                None => self.views.early_update = Some(update),
            },
            Ok(Some(_)) | Err(_) => self.outputs.counters.malformed_message_count += 1,
        }
    }

    /// Each ping states the confirmed view. One leaves early if a relay waits for it.
    pub(crate) fn confirm_view(&mut self, now: LocalTime) {
        if self.views.confirm_due_views(now) {
            self.connections.request_ping(now);
        }
    }
}
