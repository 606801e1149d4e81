//! The mouth-to-ear deadlines, and the limits that follow from them. A frame's *age* runs from the
//! capture of its first sample, and its *transit* from that of its last.

use std::time::Duration;

use quayvox_routing::SiteId;

use crate::datagram::FRAME_DURATION;

/// From a frame's arrival to the ear: the codec's lookahead, the mixer, a typical pair of sound
/// devices, and the margin for clock error.
const PLAYOUT_DELAY: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    OnSite,
    CrossSite,
}

impl Deadline {
    /// A site is `None` for a headset that uses another site's relays.
    #[inline]
    pub fn from_sites(talker_site: Option<SiteId>, listener_site: Option<SiteId>) -> Self {
        if talker_site.is_some() && talker_site == listener_site {
            Self::OnSite
        } else {
            Self::CrossSite
        }
    }

    pub const fn get_duration(self) -> Duration {
        Duration::from_millis(match self {
            Self::OnSite => 60,
            Self::CrossSite => 150,
        })
    }

    /// Returns the greatest age at which a frame can reach its listener and play on time.
    pub const fn get_max_arrival_age(self) -> Duration {
        self.get_duration().saturating_sub(PLAYOUT_DELAY)
    }

    /// Returns the time that all hops, holds and repairs of a frame share.
    pub const fn get_max_transit(self) -> Duration {
        self.get_max_arrival_age().saturating_sub(FRAME_DURATION)
    }
}
