//! What a headset keeps of another one across its own restart.

use quayvox_protocol::access::Duty;
use quayvox_protocol::datagram::{MemberRole, StreamId};
use quayvox_routing::{ChannelId, Lineage, Route, UserId, Version};

use super::contact::Contact;
use super::member::{Member, MemberKey, Selection};
use super::member_alarm::{Acknowledgement, MemberAlarm};
use super::rule::{Cause, Evidence};

/// Tags 4 and 6 were used by release 0.2.1.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct MemberRecord {
    #[prost(uint32, tag = 1)]
    pub(super) channel: u32,
    #[prost(uint32, tag = 2)]
    pub user: u32,
    #[prost(fixed32, optional, tag = 3)]
    stream: Option<u32>,
    #[prost(string, tag = 5)]
    pub name: String,
    #[prost(uint32, optional, tag = 7)]
    device_tag: Option<u32>,
    #[prost(uint32, tag = 8)]
    run: u32,
    #[prost(enumeration = "Cause", optional, tag = 9)]
    acknowledged_cause: Option<i32>,
    /// Only of a speaker or a lost member: any other may select the channel during the restart.
    #[prost(message, optional, tag = 10)]
    selection: Option<SelectionRecord>,
    #[prost(bool, tag = 11)]
    is_unanswered: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
struct SelectionRecord {
    #[prost(uint32, tag = 1)]
    lineage: u32,
    #[prost(uint64, tag = 2)]
    grant: u64,
    #[prost(bool, tag = 3)]
    has_other_channel: bool,
    #[prost(bool, tag = 4)]
    is_speaker: bool,
}

impl MemberRecord {
    pub(super) fn new(
        channel: ChannelId,
        (user, device_tag): MemberKey,
        (member, alarm): &(Member, MemberAlarm),
    ) -> Self {
        let is_lost = (alarm.assessment)
            .is_some_and(|assessment| !matches!(assessment.evidence, Evidence::Fresh(_)));
        let selection = member.selection.filter(|selection| {
            (is_lost || selection.role == MemberRole::Speaker)
                && selection.run == member.duty.run
                && !selection.is_diverted
        });
        Self {
            channel: channel.0,
            user: user.0,
            stream: member.contact.stream.map(|stream| stream.0),
            name: String::new(),
            device_tag: device_tag.map(Into::into),
            run: member.duty.run,
            is_unanswered: alarm.is_unanswered,
            acknowledged_cause: alarm.acknowledgement.map(|covered| covered.cause.into()),
            selection: selection.map(|selection| SelectionRecord {
                lineage: selection.route.lineage.0,
                grant: selection.route.grant.0,
                has_other_channel: selection.role == MemberRole::OtherChannelSelected,
                is_speaker: selection.role == MemberRole::Speaker,
            }),
        }
    }

    /// Returns whether it equals `other`, except for the name.
    pub(super) fn has_same_state(&self, other: &Self) -> bool {
        Self { name: String::new(), ..*self } == Self { name: String::new(), ..*other }
    }

    pub(super) fn restore_member(&self) -> (MemberKey, (Member, MemberAlarm)) {
        let (user, run, stream) = (UserId(self.user), self.run, self.stream.map(StreamId));
        let device_tag =
            self.device_tag.map(|tag| tag as u8).or(stream.map(StreamId::get_device_tag));
        let mut member = Member::default();
        member.duty = Duty { run, is_off: false };
        member.is_known = true;
        member.contact = Contact::new(stream);
        member.selection = self.selection.map(|selection| Selection {
            role: match selection.has_other_channel {
                _ if selection.is_speaker => MemberRole::Speaker,
                true => MemberRole::OtherChannelSelected,
                false => MemberRole::Listener,
            },
            route: Route {
                lineage: Lineage(selection.lineage),
                talker: user,
                channel: ChannelId(self.channel),
                grant: Version(selection.grant),
            },
            run,
            is_diverted: false,
        });
        let mut alarm = MemberAlarm::default();
        alarm.is_unanswered = self.is_unanswered;
        alarm.acknowledgement = self
            .acknowledged_cause
            .map(|_| Acknowledgement { run, cause: self.acknowledged_cause() });
        ((user, device_tag), (member, alarm))
    }
}
