//! Sends a talker's frames to the other relay while one has stalled, with no change of roles.

use quayvox_protocol::datagram::{Delivery, FrameId, REDIRECTED_FRAME_COUNT};
use quayvox_routing::NodeId;

use super::{Connections, Outgoing, Recipient};

/// The frames that go to the standby instead of the primary.
#[derive(Clone, Copy)]
pub(super) struct Redirect {
    standby: NodeId,
    first_sequence: u32,
}

impl Connections {
    /// Handles `Record::Redirect`. If the frames from `id` on went to the other relay, queues their
    /// `repairs` and returns true.
    pub fn redirect_frames(
        &mut self,
        session_index: usize,
        id: FrameId,
        repairs: impl Iterator<Item = Outgoing>,
    ) -> bool {
        let node = self.sessions[session_index].node;
        if ![self.primary, self.standby].contains(&Some(node)) {
            return false;
        }
        let (was_redirected, is_standby) =
            (self.is_redirected(id.sequence), self.standby == Some(node));
        self.redirect =
            is_standby.then_some(Redirect { standby: node, first_sequence: id.sequence });
        let needs_repairs = was_redirected != is_standby;
        if needs_repairs {
            repairs.for_each(|repair| self.sessions[session_index].path.enqueue(repair));
        }
        needs_repairs
    }

    fn is_redirected(&self, sequence: u32) -> bool {
        self.redirect.zip(self.get_standby()).is_some_and(|(redirect, standby)| {
            redirect.standby == standby.node
                && !standby.warning.has_lost_partner
                && sequence.wrapping_sub(redirect.first_sequence) < REDIRECTED_FRAME_COUNT
        })
    }

    /// Returns `recipient`, or the other relay for a redirected frame.
    pub(super) fn apply_redirect(&self, recipient: Recipient, record: Outgoing) -> Recipient {
        let Outgoing::Frame { sequence, delivery } = record else { return recipient };
        // A redundant copy travels with its successor.
        let sequence = sequence.wrapping_add((delivery == Delivery::Redundant).into());
        match recipient {
            _ if !self.is_redirected(sequence) => recipient,
            Recipient::Standby => Recipient::Primary,
            _ => Recipient::Standby,
        }
    }
}
