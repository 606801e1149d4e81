//! The members of one safety-critical channel, each with the serial of its latest change, so that a
//! headset gets only what it lacks.

use std::collections::BTreeMap;

use quayvox_protocol::access::{ListedHeadset, ListedMember, MemberList};
use quayvox_protocol::datagram::MAX_SUPERVISED_HEADSETS;
use quayvox_protocol::trunk::Availability;
use quayvox_routing::{Channel, User, UserId, UserKind};

/// The part of the list that one headset gets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Extent {
    All,
    /// Two members without a speak right need not reach each other.
    Speakers,
}

#[derive(Default)]
struct Entry {
    /// It has no headsets once the user has left.
    member: ListedMember,
    has_speak_right: bool,
    /// Indexed by `Extent`.
    serials: [u64; 2],
}

#[derive(Default)]
pub(super) struct MemberLog {
    entries: BTreeMap<UserId, Entry>,
    /// The greatest of the entries' serials.
    serials: [u64; 2],
    /// Like `serials`, without the changes that only show a headset's return.
    urgent_serials: [u64; 2],
    is_over_limit: bool,
}

/// Returns whether the change from `old` to `new` cannot start an alarm.
fn is_return(old: &[ListedHeadset], new: &[ListedHeadset]) -> bool {
    old.len() == new.len()
        && old.iter().zip(new).all(|(old, new)| {
            old.device_tag == new.device_tag
                && old.availability <= new.availability
                && old.is_on_duty() == new.is_on_duty()
        })
}

impl MemberLog {
    pub fn has_urgent_change(&self, extent: Extent, base_serial: u64) -> bool {
        self.urgent_serials[extent as usize] > base_serial
    }

    pub fn get_serial(&self, extent: Extent) -> u64 {
        self.serials[extent as usize]
    }

    pub fn is_over_limit(&self) -> bool {
        self.is_over_limit
    }

    /// `list_headsets` appends the headsets of a user. No headset needs a delta from before
    /// `oldest_serials`.
    pub fn update_members<'a>(
        &mut self,
        channel: &Channel,
        get_user: impl Fn(UserId) -> Option<&'a User>,
        list_headsets: impl Fn(&User, &mut Vec<ListedHeadset>),
        oldest_serials: [u64; 2],
    ) {
        // A member with no headset has no entry, so an offline roster costs one lookup for each.
        let has_headset = |user: &User| !user.headsets.is_empty() || user.device.is_some();
        for id in channel.listeners.iter().filter(|id| get_user(**id).is_some_and(has_headset)) {
            self.entries.entry(*id).or_default();
        }
        let (mut headsets, mut present_count) = (Vec::new(), 0);
        self.entries.retain(|&id, entry| {
            let is_member = channel.listeners.contains(&id);
            let user = get_user(id).filter(|user| is_member && !user.is_monitoring(channel));
            headsets.clear();
            user.into_iter().for_each(|user| list_headsets(user, &mut headsets));
            let name = user.filter(|_| !headsets.is_empty()).map_or("", |user| &user.name);
            let has_speak_right = !headsets.is_empty() && channel.get_speak_right(id).is_some();
            let Entry { member, .. } = entry;
            if (&member.headsets, &*member.name, entry.has_speak_right)
                != (&headsets, name, has_speak_right)
            {
                let is_urgent = entry.has_speak_right != has_speak_right
                    || !is_return(&member.headsets, &headsets);
                let is_browser = user.is_some_and(|user| user.kind == UserKind::Browser);
                let (name, headsets) = (name.into(), headsets.clone());
                *member = ListedMember { user: id.0, name, is_browser, headsets };
                let serial = self.serials[Extent::All as usize] + 1;
                let had_speak_right =
                    std::mem::replace(&mut entry.has_speak_right, has_speak_right);
                let urgent_serials = is_urgent.then_some(&mut self.urgent_serials);
                for serials in
                    [&mut self.serials, &mut entry.serials].into_iter().chain(urgent_serials)
                {
                    serials[Extent::All as usize] = serial;
                    if had_speak_right || has_speak_right {
                        serials[Extent::Speakers as usize] = serial;
                    }
                }
            }
            present_count += usize::from(member.get_availability() > Availability::Unreachable);
            is_member || entry.serials.iter().zip(oldest_serials).any(|(own, oldest)| *own > oldest)
        });
        self.is_over_limit = present_count > MAX_SUPERVISED_HEADSETS;
    }

    /// Returns the changes since `base_serial`, or the whole list if that is `None`.
    pub fn build_list(&self, extent: Extent, base_serial: Option<u64>) -> MemberList {
        let members = self.entries.values().filter_map(|entry| {
            let is_listed = !entry.member.headsets.is_empty()
                && (extent == Extent::All || entry.has_speak_right);
            let is_needed =
                base_serial.map_or(is_listed, |base| entry.serials[extent as usize] > base);
            is_needed.then(|| match is_listed {
                true => entry.member.clone(),
                false => ListedMember { user: entry.member.user, ..ListedMember::default() },
            })
        });
        MemberList {
            members: members.collect(),
            is_delta: base_serial.is_some(),
            is_over_limit: self.is_over_limit,
            has_only_speakers: extent == Extent::Speakers,
        }
    }

    /// Returns the list for a headset that has left, which must know whether a burst still has its
    /// talker and a listener: the speakers, and enough members who hear.
    pub fn build_final_list(&self) -> MemberList {
        let mut hearing_count = 0;
        let entries = self.entries.values().filter(|entry| {
            let can_hear = entry.member.get_availability().can_hear();
            hearing_count += usize::from(can_hear);
            can_hear && hearing_count <= MAX_SUPERVISED_HEADSETS || entry.has_speak_right
        });
        let members =
            entries.map(|entry| ListedMember { name: String::new(), ..entry.member.clone() });
        MemberList { members: members.collect(), ..MemberList::default() }
    }
}
