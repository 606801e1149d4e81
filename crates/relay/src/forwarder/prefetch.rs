//! The kernel's network code evicts the forwarder's state between uses. Requesting it for a whole
//! batch overlaps the cache and TLB misses. See `journal/relay-forwarding.md`.

use std::mem::offset_of;
use std::ops::Range;

use quayvox_protocol::datagram::Link;
use smallvec::SmallVec;

use super::Forwarder;
use super::backlog::is_deferrable;
use super::session::VoiceSession;

const SEND_STATE_END: usize = offset_of!(VoiceSession, link) + Link::SEND_STATE_SIZE;

impl Forwarder {
    /// The state of this many datagrams fits in a first-level cache.
    pub const PREFETCH_COUNT: usize = 16;

    /// Starts to load the state that `handle_datagram` needs for `datagrams`.
    pub fn prefetch_input<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        let has_backlog = self.backlog.get_oldest_arrival().is_some();
        let opened = datagrams.filter(|datagram| !(has_backlog && is_deferrable(datagram)));
        self.prefetch_senders(opened.flat_map(|datagram| self.parse_session_index(datagram)));
    }

    pub(super) fn prefetch_senders(&self, session_indices: impl Iterator<Item = u32>) {
        // Each loop reads what the previous one has requested, and its iterations are independent.
        let sessions: SmallVec<[_; Self::PREFETCH_COUNT]> = session_indices
            .filter_map(|index| {
                prefetch_value(self.table.listeners.get(index as usize)?);
                let activity = &self.table.activities[index as usize];
                prefetch_value(activity);
                Some((self.table.get_session(index)?, activity))
            })
            .collect();
        sessions.iter().for_each(|(session, _)| prefetch_value(&session.expected_frame));
        for &(session, _) in &sessions {
            prefetch_bytes(session, 0..offset_of!(VoiceSession, link));
            prefetch_bytes(session, SEND_STATE_END..size_of::<VoiceSession>());
        }
        let mut channels = SmallVec::<[_; Self::PREFETCH_COUNT]>::new();
        for (session, activity) in sessions {
            if let Some(channel) =
                activity.as_ref().and_then(|activity| activity.state.talk_channel)
                && let Some(expected) = &session.expected_frame
            {
                self.cache.prefetch_frame(expected.id);
                channels.extend(
                    self.table.channels.get(&channel).inspect(|entry| prefetch_value(*entry)),
                );
            }
        }
        for &index in
            channels.iter().flat_map(|entry| entry.listeners.iter().take(Self::PREFETCH_COUNT))
        {
            prefetch_value(&self.table.listeners[index as usize]);
            prefetch_value(&self.table.sessions[index as usize]);
        }
    }

    /// Starts to load the state for the next `PREFETCH_COUNT` calls of `poll_transmit`.
    pub fn prefetch_output(&self) {
        let iter_sessions = || {
            let indices = self.scheduler.iter_next_sessions(Self::PREFETCH_COUNT);
            indices.filter_map(|index| self.table.get_session(index))
        };
        // The first access to a page waits for its TLB entry, so all of those start together.
        iter_sessions().for_each(|session| prefetch_bytes(session, 0..1));
        iter_sessions().for_each(|session| prefetch_bytes(session, 0..SEND_STATE_END));
    }
}

#[inline]
pub(super) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(value, 0..size_of::<T>());
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_bytes<T>(value: &T, offsets: Range<usize>) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const CACHE_LINE_SIZE: usize = 64;

    for offset in (offsets.start..offsets.end + CACHE_LINE_SIZE - 1).step_by(CACHE_LINE_SIZE) {
        let address =
            std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset.min(offsets.end - 1));
        // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_bytes<T>(_: &T, _: Range<usize>) {}
