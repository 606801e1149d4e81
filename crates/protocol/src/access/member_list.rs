//! Who is expected on a safety-critical channel, and who can be reached. See `journal/lift-duty.md`.

mod flat_lists;

use crate::trunk::Availability;

/// Whether a headset is in use. Only the headset changes it, and silence changes nothing. Of two
/// values the greater is the later, so copies merge in any order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, prost::Message)]
pub struct Duty {
    /// Increases at each start and sign-in, and when a lift's member regains its link or its devices.
    /// A headset with no stored run states 0 until a relay has returned its register.
    #[prost(uint32, tag = "1")]
    pub run: u32,
    /// The run has ended with a power-off or a sign-out.
    #[prost(bool, tag = "2")]
    pub is_off: bool,
}

/// Whether a member who has never met a headset must expect it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Recency {
    /// No relay has heard it in the last 5 minutes.
    Expired = 0,
    Recent = 1,
    /// Since it was last heard, its user has started and used another headset. No one expects it.
    Replaced = 2,
}

#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct ListedHeadset {
    /// `StreamId::get_device_tag`. Flat lists omit it for a user's only headset.
    #[prost(uint32, optional, tag = "1")]
    pub device_tag: Option<u32>,
    #[prost(enumeration = "Availability", tag = "2")]
    pub availability: i32,
    #[prost(message, optional, tag = "3")]
    pub duty: Option<Duty>,
    #[prost(enumeration = "Recency", tag = "4")]
    pub recency: i32,
    /// Over the headset limit: it can be reached, and `DeviceDetails::talk_channel` is another channel.
    #[prost(bool, tag = "5")]
    pub has_other_channel: bool,
}

#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct ListedMember {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(string, tag = "2")]
    pub name: String,
    /// It is supervised only while it has selected the channel.
    #[prost(bool, tag = "3")]
    pub is_browser: bool,
    /// Each enrolled headset. With none, the user is removed from the list.
    #[prost(message, repeated, tag = "4")]
    pub headsets: Vec<ListedHeadset>,
}

/// The members of a channel, except browser users who have no speak right.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct MemberList {
    /// In ascending order of user.
    #[prost(message, repeated, tag = "1")]
    pub members: Vec<ListedMember>,
    /// `members` has only the changes since the previous list on this connection.
    #[prost(bool, tag = "2")]
    pub is_delta: bool,
    /// More than `MAX_SUPERVISED_HEADSETS` users are reachable, so no regular records are sent.
    #[prost(bool, tag = "3")]
    pub is_over_limit: bool,
    /// The recipient has no speak right, and the list omits the others who have none.
    #[prost(bool, tag = "4")]
    pub has_only_speakers: bool,
}

impl ListedHeadset {
    /// Returns whether the headset is in use, as far as its relay can tell.
    pub fn is_on_duty(&self) -> bool {
        self.recency() == Recency::Recent && self.duty.is_none_or(|duty| !duty.is_off)
    }
}

impl ListedMember {
    /// Returns that of the user's best headset.
    pub fn get_availability(&self) -> Availability {
        self.headsets.iter().map(ListedHeadset::availability).max().unwrap_or_default()
    }
}

impl MemberList {
    pub fn find_member(&self, user: u32) -> Option<&ListedMember> {
        Some(&self.members[self.find_index(user).ok()?])
    }

    fn find_index(&self, user: u32) -> Result<usize, usize> {
        self.members.binary_search_by_key(&user, |member| member.user)
    }

    /// Returns the whole list after `update`.
    pub fn apply_update(mut self, update: Self) -> Self {
        if !update.is_delta {
            self.members.clear();
        }
        for member in update.members {
            match (self.find_index(member.user), member.headsets.is_empty()) {
                (Ok(index), true) => _ = self.members.remove(index),
                (Ok(index), false) => self.members[index] = member,
                (Err(_), true) => {}
                (Err(index), false) => self.members.insert(index, member),
            }
        }
        Self { members: self.members, is_delta: false, ..update }
    }
}
