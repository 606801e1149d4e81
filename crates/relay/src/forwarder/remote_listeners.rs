//! Decides which headsets at other sites get a frame. Each one's stream crosses the line by itself.

use quayvox_protocol::time::LocalTime;
use quayvox_routing::SiteId;
use smallvec::SmallVec;

use super::hold::get_line_batch_size;
use super::line::{DATAGRAM_OVERHEAD, Lines, Recipient};
use super::session::Listener;
use crate::worker::{LineLevel, SpeechClass, StoredFrame};

/// A channel with more listeners is admitted in groups of about this size, so that a line too slow
/// for all of them still serves some.
const GROUP_SIZE: usize = 16;
const FRAME_OVERHEAD: usize = 30;
const CONTINUATION_OVERHEAD: usize = 10;

/// Returns the group of the session with `index`, among a channel's `listener_count` sessions.
pub(super) fn find_group(index: u32, listener_count: usize) -> Recipient {
    let group_count = listener_count.div_ceil(GROUP_SIZE).next_power_of_two();
    Recipient::ListenerGroup((index as usize % group_count) as u16)
}

struct Group {
    key: (SiteId, Recipient),
    primary_count: usize,
    /// `None` if the frame is shed.
    level: Option<LineLevel>,
}

/// The decisions for one frame.
pub(super) struct RemoteAdmission(SmallVec<[Group; 4]>);

impl RemoteAdmission {
    /// `indices` are the channel's sessions.
    pub fn new(
        now: LocalTime,
        (frame, class): (&StoredFrame, SpeechClass),
        (indices, listeners): (&[u32], &[Listener]),
        lines: &mut Lines,
    ) -> Self {
        let mut groups = SmallVec::<[Group; 4]>::new();
        for &index in indices {
            let listener = &listeners[index as usize];
            if let Some(site) = listener.remote_site
                && frame.stamp.route.addresses_listener(listener.user, true)
            {
                let (key, primary_count) =
                    ((site, find_group(index, indices.len())), listener.is_primary.into());
                match groups.iter_mut().find(|group| group.key == key) {
                    Some(group) => group.primary_count += primary_count,
                    None => groups.push(Group { key, primary_count, level: None }),
                }
            }
        }
        let is_priority = class > SpeechClass::Ordinary;
        let batch_size = usize::from(get_line_batch_size(is_priority));
        let frames_size = (frame.get_payload_size() + CONTINUATION_OVERHEAD) * batch_size;
        let size =
            (DATAGRAM_OVERHEAD + FRAME_OVERHEAD - CONTINUATION_OVERHEAD + frames_size) / batch_size;
        for Group { key: (site, recipient), primary_count, level } in &mut groups {
            let line = lines.use_line(now, *site);
            let is_admitted =
                line.admit_frame(now, (&frame.stamp, *recipient), class, size * *primary_count);
            *level = is_admitted.then(|| line.get_level());
        }
        Self(groups)
    }

    /// Returns the level of the line to `site`, or `None` if the frame is shed for `group`.
    pub fn get_level(&self, site: SiteId, group: Recipient) -> Option<LineLevel> {
        self.0.iter().find(|other| other.key == (site, group))?.level
    }
}
