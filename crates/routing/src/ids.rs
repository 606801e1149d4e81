//! Identifier newtypes. An id is never reused within a lineage.

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        pub struct $name(pub $inner);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id!(
    /// A person, pooled device or browser user; assigned from 1 in order of creation.
    UserId(u32)
);
define_id!(
    /// A channel; assigned from 1 in order of creation.
    ChannelId(u32)
);
define_id!(
    /// A site; assigned from 0 in order of creation.
    SiteId(u32)
);
define_id!(
    /// A relay or control node; assigned from 1 in order of creation.
    NodeId(u32)
);
define_id!(
    /// One enrolled device of a user; chosen by the issuer of its certificate, unique per user.
    HeadsetId(u32)
);
define_id!(
    /// A chain of versions. A recovery starts a greater one.
    Lineage(u32)
);
define_id!(
    /// The number of changes that produced a snapshot.
    Version(u64)
);

impl ChannelId {
    /// The route from each unmuted user to the same user.
    pub const RADIO_CHECK: Self = Self(0);
    /// Calls are far more frequent than channels, whose ids stay short on the wire.
    const CALL_IDS: std::ops::Range<u32> = 1 << 30..1 << 31;

    pub(crate) fn from_call_index(index: u32) -> Self {
        Self(Self::CALL_IDS.start + index % Self::CALL_IDS.start)
    }

    /// Returns whether the id is of the kind that `add_channel` assigns.
    pub fn is_named(self) -> bool {
        (1..Self::CALL_IDS.start).contains(&self.0)
    }

    pub fn is_call(self) -> bool {
        Self::CALL_IDS.contains(&self.0)
    }
}

/// Identifies one of a user's speak rights across moves: an ended right passes its id to its single
/// successor, unless that is on a priority channel. The fields describe the first right of the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RightId {
    pub created_at: Version,
    pub channel: ChannelId,
}

impl RightId {
    /// Returns the id of a right on `channel` that comes from a snapshot or delta without ids.
    pub fn from_channel(channel: ChannelId) -> Self {
        Self { created_at: Version(0), channel }
    }
}

/// A version within a lineage, ordered by lineage first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Revision {
    pub lineage: Lineage,
    pub version: Version,
}

impl Revision {
    pub const fn new(lineage: u32, version: u64) -> Self {
        Self { lineage: Lineage(lineage), version: Version(version) }
    }
}

impl std::fmt::Display for Revision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "version {} of lineage {}", self.version, self.lineage)
    }
}
