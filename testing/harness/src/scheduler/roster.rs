//! The acknowledged memberships, and what each online user is doing.

use std::ops::Range;

use crate::population::{Member, Population};
use crate::time::HarnessTime;

#[derive(Clone, Default)]
pub(super) struct UserStatus {
    pub channel_indexes: Vec<usize>,
    /// True from a move's request until its result.
    pub has_pending_move: bool,
    /// True from a mute's request until its refusal or its acknowledged unmute.
    pub is_mute_target: bool,
    /// While the user is muted, when the unmute is due.
    pub muted_until: Option<HarnessTime>,
    /// The user starts no burst earlier; it models the reaction to a cue.
    pub ready_at: HarnessTime,
}

#[derive(Clone, Default)]
pub(super) struct HeadsetStatus {
    pub off_until: HarnessTime,
    pub roaming_until: HarnessTime,
    pub device_failed_until: HarnessTime,
    /// When a dispatcher acknowledges its latest emergency.
    pub emergency_until: HarnessTime,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum OfflineStatus {
    Unassigned,
    Pending,
    Member,
}

pub(super) struct Roster {
    pub users: Vec<UserStatus>,
    pub headsets: Vec<HeadsetStatus>,
    /// The users that follow `users`.
    pub offline_users: Vec<OfflineStatus>,
    /// Indexed by channel.
    pub members: Vec<Vec<Member>>,
    /// The channel indexes of each group.
    pub group_channels: Vec<Range<usize>>,
}

impl Roster {
    pub fn new(population: &Population) -> Self {
        let mut users = vec![UserStatus::default(); population.online_count];
        let mut group_channels = Vec::new();
        for (channel_index, channel) in population.channels.iter().enumerate() {
            group_channels.resize(channel.group_index + 1, channel_index..channel_index);
            group_channels[channel.group_index].end += 1;
            for member in &channel.members {
                users[member.user_index].channel_indexes.push(channel_index);
            }
        }
        let members = population.channels.iter().map(|channel| channel.members.clone()).collect();
        Self {
            users,
            headsets: vec![HeadsetStatus::default(); population.count_headsets()],
            offline_users: vec![
                OfflineStatus::Unassigned;
                population.users.len() - population.online_count
            ],
            members,
            group_channels,
        }
    }

    pub fn iter_speakers(&self, channel_index: usize) -> impl Iterator<Item = usize> {
        let members = self.members[channel_index].iter();
        members.filter(|member| member.can_speak).map(|member| member.user_index)
    }

    pub fn can_speak(&self, user_index: usize, channel_index: usize) -> bool {
        self.iter_speakers(channel_index).any(|speaker| speaker == user_index)
    }

    pub fn move_member(&mut self, member: Member, from: usize, to: usize) {
        self.members[from].retain(|other| *other != member);
        self.members[to].push(member);
        let channel_indexes = &mut self.users[member.user_index].channel_indexes;
        channel_indexes.retain(|&index| index != from);
        channel_indexes.push(to);
    }
}
