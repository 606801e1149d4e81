//! Connects the backup link to the sessions and their roles.

use std::time::Duration;

use quayvox_protocol::access::HeadsetMessage;
use quayvox_protocol::datagram::{FRAME_DURATION, Link, LinkIndex, Pong};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::{CONNECT_TIMEOUT, ConnectionId};

use super::backup::BackupLink;
use super::path::Path;
use super::{Connections, LocalLink, Outgoing, Recipient};
use crate::Event;
use crate::outputs::Outputs;

/// With no live session and no pong for this long, handshakes use both links.
const DUAL_HANDSHAKE_DELAY: Duration = Duration::from_millis(300);
/// How long the backup link carries messages, before the active link is tried again.
const TRANSPORT_DETOUR_DURATION: Duration = Duration::from_secs(300);

impl Connections {
    pub fn get_active_link(&self) -> LinkIndex {
        self.backup.as_ref().map_or(LinkIndex::First, |backup| backup.index.get_other())
    }

    pub fn get_lost_link(&self) -> Option<LinkIndex> {
        self.backup.as_ref().filter(|backup| backup.is_lost).map(|backup| backup.index)
    }

    pub fn get_first_link(&mut self) -> &mut LocalLink {
        match &mut self.backup {
            Some(backup) if backup.index == LinkIndex::First => &mut backup.link,
            _ => &mut self.link,
        }
    }

    /// Returns `None` if the headset has no such `link`.
    pub fn find_path(
        &mut self,
        session_index: usize,
        link: LinkIndex,
    ) -> Option<(&mut Link, &mut Path)> {
        let session = &mut self.sessions[session_index];
        if session.link.get_index() == link {
            return Some((&mut session.link, &mut session.path));
        }
        let backup = self.backup.as_mut()?.find_path(session.connection)?;
        Some((&mut backup.link, &mut backup.path))
    }

    /// Returns the session index and the link of a path that has records to send.
    pub fn find_pending_path(&self) -> Option<(usize, LinkIndex)> {
        let active =
            self.sessions.iter().map(|session| (session.connection, &session.link, &session.path));
        let backups = self.backup.iter().flat_map(|backup| &backup.paths);
        let (connection, link, _) = active
            .chain(backups.map(|backup| (backup.connection, &backup.link, &backup.path)))
            .find(|(.., path)| !path.outbox.is_empty())?;
        Some((self.find_session_index(connection)?, link.get_index()))
    }

    /// Returns the links for the datagrams of the reliable transport.
    pub fn select_transport_links(
        &self,
        now: LocalTime,
        started_at: LocalTime,
    ) -> &'static [LinkIndex] {
        let (active, silence) =
            (self.get_active_link(), now - self.last_pong_at.unwrap_or(started_at));
        if self.backup.is_none() || silence < DUAL_HANDSHAKE_DELAY || self.has_live_session(now) {
            let backup = self
                .backup
                .as_ref()
                .filter(|backup| now < backup.carries_transport_until && !backup.is_lost);
            backup.map_or(active, |backup| backup.index).as_slice()
        } else if let Some(link) = self.relays.find_only_working_link() {
            // A relay answers the copy that arrives first, even on a link that works only one way.
            link.as_slice()
        } else if self.get_lost_link().is_some()
            && (self.iter_active().next().is_some() || self.relays.is_urgent())
        {
            // Pings or probes show when the lost link returns.
            active.as_slice()
        } else if self.iter_active().next().is_none() {
            let turn = silence.as_secs() / CONNECT_TIMEOUT.as_secs() % 3;
            [&LinkIndex::ALL, active.get_other().as_slice(), active.as_slice()][turn as usize]
        } else {
            &LinkIndex::ALL
        }
    }

    /// Moves the reliable transport to the other link, because a link may pass voice and drop QUIC.
    pub fn toggle_transport_link(&mut self, now: LocalTime) {
        if let Some(backup) = &mut self.backup {
            let is_used = backup.carries_transport_until <= now
                && backup.paths.iter().any(|backup| !backup.path.is_probing());
            backup.carries_transport_until = now + TRANSPORT_DETOUR_DURATION * is_used.into();
        }
    }

    /// Returns the backup link, and the connection of the relay that forwards to this headset.
    pub(super) fn get_backup_recipient(&mut self) -> Option<(&mut BackupLink, ConnectionId)> {
        self.backup.as_ref()?;
        let prefers_standby = self.get_required_recipients() == [Recipient::Standby];
        let connection = self.select_recipient(prefers_standby)?.connection;
        Some((self.backup.as_mut()?, connection))
    }

    /// Call it for each frame that is sent on the active link.
    pub fn copy_to_backup(&mut self, now: LocalTime, sequence: u32, is_start: bool) {
        let Some((backup, connection)) = self.get_backup_recipient() else { return };
        backup.copy_frame(now, connection, sequence, is_start);
        if self.is_responsive() {
            self.link.controller.outages.record_timely_datagram();
        }
    }

    /// Pings each relay on both links, so that it learns their addresses and use.
    pub fn announce_links(&mut self, now: LocalTime) {
        self.announce_change(now);
        self.announce_roles_to_dormant(now);
        let active_count = self.iter_active().count();
        let paths = self.backup.iter_mut().flat_map(|backup| &mut backup.paths);
        for backup in paths.take(active_count) {
            backup.path.announce_change(now);
        }
    }

    /// Requests copies at once when the active link needs them. A regular ping ends them.
    pub fn update_backup_copies(&mut self, now: LocalTime) {
        if self.backup.as_mut().is_some_and(|backup| backup.update_copies(&self.link))
            && let Some((backup, connection)) = self.get_backup_recipient()
            && let Some(backup) = backup.find_path(connection)
        {
            backup.path.announce_change(now);
            self.next_timeout = now;
        }
    }

    pub fn handle_backup_pong(&mut self, now: LocalTime, session_index: usize, pong: &Pong) {
        if let Some(backup) = &mut self.backup {
            backup.handle_pong(now, &self.sessions[session_index], pong);
            self.next_timeout = now;
        }
    }

    /// Sends `repairs` on the backup link, and checks whether the active link has failed.
    pub fn answer_backup_nack(
        &mut self,
        now: LocalTime,
        session_index: usize,
        repairs: impl Iterator<Item = Outgoing>,
    ) {
        let connection = self.sessions[session_index].connection;
        let Some(backup) = &mut self.backup else { return };
        for repair in repairs {
            backup.send_repair(now, connection, repair);
            // The relay has sent this NACK on both links.
            if now - self.link.datagram_at > FRAME_DURATION * 2 {
                backup.lease.start_lease(now);
            }
        }
        if backup.lease.is_active(now) {
            self.check_primary(now);
        }
    }

    /// Switches to the backup link if that is the better one.
    pub(super) fn select_active_link(&mut self, now: LocalTime, outputs: &mut Outputs) {
        let active_count = self.iter_active().count();
        let Some(backup) = &mut self.backup else { return };
        backup.synchronize_paths(&mut self.sessions);
        if backup.update_loss(now, &self.sessions[..active_count]) {
            outputs.emit_event(Event::LinkChanged { link: backup.index, is_lost: backup.is_lost });
        }
        if backup.is_lost && now < std::mem::take(&mut backup.carries_transport_until) {
            self.broadcast_message(HeadsetMessage::Probe(()), outputs);
        } else if backup.should_switch(now, &self.sessions[..active_count]) {
            backup.swap_links(&mut self.link, &mut self.sessions);
            self.update_plan(now, true);
            self.announce_change(now);
            self.announce_roles_to_dormant(now);
            // Any message migrates its connection.
            self.broadcast_message(HeadsetMessage::Probe(()), outputs);
        }
    }

    pub(super) fn send_backup_pings(&mut self, now: LocalTime) -> Option<LocalTime> {
        self.update_backup_copies(now);
        let active_count = self.iter_active().count();
        let backup = self.backup.as_mut()?;
        backup.synchronize_paths(&mut self.sessions);
        Some(backup.send_due_pings(now, &self.sessions[..active_count]))
    }
}
