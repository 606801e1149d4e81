//! A `MemberList` as the flat lists of `Reachability`, the only form that release 0.2.1 knows.

use super::{ListedHeadset, ListedMember, MemberList, Recency};
use crate::access::{MemberHeadset, Reachability};
use crate::datagram::MAX_SUPERVISED_HEADSETS;
use crate::trunk::Availability;

impl Reachability {
    /// Appends `member` to the flat lists, but not to `names`.
    pub fn push_flat_member(&mut self, member: &ListedMember) {
        let (user, availability) = (member.user, member.get_availability());
        self.members.push(user);
        self.browser_members.extend(member.is_browser.then_some(user));
        self.hearing_faulty_members
            .extend((availability == Availability::ListenOnly).then_some(user));
        match availability {
            Availability::Reachable => self.online_members.push(user),
            Availability::ListenOnly | Availability::EarpieceLost => self.faulty_members.push(user),
            Availability::Unreachable => {
                let is_lost = member.headsets.iter().any(ListedHeadset::is_on_duty);
                self.lost_members.extend((is_lost && !member.is_browser).then_some(user));
            }
        }
        if member.headsets.len() > 1 {
            self.multi_headset_members.push(user);
            for listed in &member.headsets {
                let headset = MemberHeadset { user, device_tag: listed.device_tag() };
                if listed.availability() == Availability::Reachable {
                    self.online_headsets.push(headset);
                } else {
                    self.offline_headsets.push(headset);
                    self.hearing_faulty_headsets
                        .extend(listed.availability().can_hear().then_some(headset));
                }
            }
        }
    }

    /// Returns what the flat lists say. They have no `Duty`.
    pub fn convert_flat_lists(&self) -> MemberList {
        let convert_member = |&user: &u32| {
            let is_in = |users: &[u32]| users.binary_search(&user).is_ok();
            let availability = match () {
                _ if is_in(&self.online_members) => Availability::Reachable,
                _ if is_in(&self.hearing_faulty_members) => Availability::ListenOnly,
                _ if is_in(&self.faulty_members) => Availability::EarpieceLost,
                _ => Availability::Unreachable,
            };
            let create_headset = |device_tag, availability: Availability, is_lost| ListedHeadset {
                device_tag,
                availability: availability.into(),
                duty: None,
                has_other_channel: false,
                recency: match is_lost || availability > Availability::Unreachable {
                    true => Recency::Recent.into(),
                    false => Recency::Expired.into(),
                },
            };
            let named = self.online_headsets.iter().chain(&self.offline_headsets);
            let mut headsets =
                Vec::from_iter(named.filter(|headset| headset.user == user).map(|headset| {
                    let availability = match () {
                        _ if self.online_headsets.contains(headset) => Availability::Reachable,
                        _ if self.hearing_faulty_headsets.contains(headset) => {
                            Availability::ListenOnly
                        }
                        _ => Availability::Unreachable,
                    };
                    create_headset(Some(headset.device_tag), availability, false)
                }));
            // The lists do not say which of a user's headsets is lost, or has no earpiece.
            let user_state = create_headset(None, availability, is_in(&self.lost_members));
            if headsets.is_empty() || !availability.can_hear() && user_state.is_on_duty() {
                headsets = vec![user_state];
            }
            let name = self.names.get(&user).cloned().unwrap_or_default();
            ListedMember { user, name, is_browser: is_in(&self.browser_members), headsets }
        };
        let present_count = self.online_members.len() + self.faulty_members.len();
        MemberList {
            members: self.members.iter().map(convert_member).collect(),
            is_over_limit: present_count > MAX_SUPERVISED_HEADSETS,
            ..MemberList::default()
        }
    }
}
