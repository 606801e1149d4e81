//! The backup links of headsets that have two. A session's own `Link` is the *active* one, and the
//! two are swapped at the headset's request. See `docs/development/protocol.md`.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;

use quayvox_protocol::datagram::{
    CopyLease, DatagramError, Delivery, FrameId, Link, LinkIndex, LinkUse, Opened, PeerTime, Record,
};
use quayvox_protocol::time::LocalTime;
use smallvec::SmallVec;

use super::cache::{FrameCache, FrameHandle};
use super::session::{Pending, VoiceSession};
use crate::DropReason;

const MAX_PENDING_RECORD_COUNT: usize = 48;

pub(super) struct BackupLink {
    pub link: Link,
    /// `None` until the headset has proved one.
    pub address: Option<SocketAddr>,
    pub pending: SmallVec<[Pending; 2]>,
    /// `LinkUse::has_copies`, and when the headset sent it.
    has_copies: bool,
    announced_at: PeerTime,
    lease: CopyLease,
}

/// A token for an address that the headset has sent from, and has not proved to receive at.
pub(super) struct Challenge {
    pub session_index: u32,
    pub link: LinkIndex,
    pub address: SocketAddr,
}

#[derive(Default)]
pub(super) struct BackupTable {
    /// Indexed by session index.
    links: Vec<Option<Box<BackupLink>>>,
    /// The sessions with pending records.
    queue: VecDeque<u32>,
    pub challenges: VecDeque<Challenge>,
}

/// Returns the `sent_at` of a challenge. It lies so far ahead that every headset echoes it as its
/// least delayed datagram, and that no `LinkClock` takes it for a sample.
pub(super) fn compute_token(session: &VoiceSession, address: SocketAddr) -> LocalTime {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((session.token_secret, address));
    LocalTime::from_micros(1 << 60 | hash >> 4)
}

impl BackupTable {
    #[inline]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut BackupLink> {
        self.links.get_mut(index as usize)?.as_deref_mut()
    }

    pub fn remove_session(&mut self, index: u32) {
        self.links.get_mut(index as usize).map(Option::take);
        self.challenges.retain(|challenge| challenge.session_index != index);
    }

    /// Opens a datagram of the backup link. The first authenticated one creates that link.
    pub fn open_datagram<'a>(
        &mut self,
        now: LocalTime,
        (index, session): (u32, &VoiceSession),
        datagram: &'a mut [u8],
    ) -> Result<Opened<'a>, DatagramError> {
        if let Some(backup) = self.get_mut(index) {
            return backup.link.open(now, datagram);
        }
        let mut link = session.link.derive_second_link();
        let opened = link.open(now, datagram)?;
        self.links.resize_with(self.links.len().max(index as usize + 1), || None);
        self.links[index as usize] = Some(Box::new(BackupLink {
            link,
            address: None,
            pending: SmallVec::new(),
            has_copies: false,
            announced_at: PeerTime::default(),
            lease: CopyLease::default(),
        }));
        Ok(opened)
    }

    pub fn select_link<'a>(
        &'a mut self,
        (index, session): (u32, &'a mut VoiceSession),
        link: LinkIndex,
    ) -> &'a mut Link {
        match self.get_mut(index) {
            Some(backup) if backup.link.get_index() == link => &mut backup.link,
            _ => &mut session.link,
        }
    }

    /// Adopts `source` as the address of `link` if `opened` proves it, and otherwise challenges it.
    pub fn update_address(
        &mut self,
        (session_index, session): (u32, &mut VoiceSession),
        (link, source): (LinkIndex, SocketAddr),
        opened: &Opened<'_>,
    ) {
        let backup = self.get_mut(session_index).filter(|backup| backup.link.get_index() == link);
        if backup.as_ref().is_some_and(|backup| backup.address == Some(source)) {
            return;
        }
        let token = compute_token(session, source).as_micros();
        let is_proof =
            |record| matches!(record, Ok(Record::Clock(echo)) if echo.sent_at_micros == token);
        if !opened.records.clone().any(is_proof) {
            self.challenges.push_back(Challenge { session_index, link, address: source });
        } else if let Some(backup) = backup {
            backup.address = Some(source);
        } else {
            session.address = source;
        }
    }

    pub fn adopt_link_use(
        &mut self,
        (index, session): (u32, &mut VoiceSession),
        sent_at: PeerTime,
        link_use: LinkUse,
    ) {
        let Some(backup) = self.get_mut(index).filter(|backup| backup.announced_at <= sent_at)
        else {
            return;
        };
        (backup.has_copies, backup.announced_at) = (link_use.has_copies, sent_at);
        if backup.link.get_index() == link_use.active
            && let Some(address) = &mut backup.address
        {
            std::mem::swap(address, &mut session.address);
            std::mem::swap(&mut backup.link, &mut session.link);
            backup.pending.clear();
        }
    }

    pub fn push_record(&mut self, index: u32, record: Pending) -> Result<(), DropReason> {
        let backup = self.get_mut(index).filter(|backup| backup.address.is_some());
        let pending = &mut backup.ok_or(DropReason::AddressUnproved)?.pending;
        if pending.len() >= MAX_PENDING_RECORD_COUNT {
            return Err(DropReason::QueueFull);
        }
        pending.push(record);
        if pending.len() == 1 {
            self.push_session(index);
        }
        Ok(())
    }

    /// Copies a forwarded frame if the headset needs it. The first frame of a burst is always
    /// copied: it starts the listener's NACK timer, in case the active link has just failed.
    #[inline]
    pub fn copy_frame(
        &mut self,
        now: LocalTime,
        index: u32,
        handle: FrameHandle,
        burst_index: u8,
    ) -> Result<(), DropReason> {
        match self.get_mut(index) {
            Some(backup)
                if backup.has_copies || backup.lease.is_active(now) || burst_index == 0 =>
            {
                self.push_record(index, Pending::Frame(handle, Delivery::Second))
            }
            _ => Ok(()),
        }
    }

    /// Requests a talker's overdue frame, unless this link already carries copies.
    pub fn request_frame(&mut self, index: u32, id: FrameId) -> Result<(), DropReason> {
        match self.get_mut(index) {
            Some(backup) if !backup.has_copies => self.push_record(index, Pending::Nack(id)),
            _ => Ok(()),
        }
    }

    /// Answers with the frame and its successors, since an outage would cost those too.
    pub fn answer_nack(
        &mut self,
        now: LocalTime,
        (index, session): (u32, &mut VoiceSession),
        mut id: FrameId,
        cache: &mut FrameCache,
    ) -> Result<(), DropReason> {
        self.get_mut(index).ok_or(DropReason::UnknownSession)?.lease.start_lease(now);
        cache.find_cached(id).ok_or(DropReason::NotCached)?;
        while let Some(handle) = cache.find_cached(id) {
            if !session.repair_limiter.try_acquire(now) {
                return Err(DropReason::RateLimited);
            }
            self.push_record(index, Pending::Frame(handle, Delivery::Repair))?;
            id.sequence = id.sequence.wrapping_add(1);
        }
        Ok(())
    }

    pub fn push_session(&mut self, index: u32) {
        self.queue.push_back(index);
    }

    pub fn pop_session(&mut self) -> Option<u32> {
        self.queue.pop_front()
    }
}
