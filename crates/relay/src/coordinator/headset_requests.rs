//! Passes headsets' requests to the control group. The headset repeats them, so the relay keeps no
//! state.

use quayvox_protocol::access::{
    ForwardedReply, ForwardedRequest, HeadsetRequest, RelayMessage, RequestReply, Requester,
};
use quayvox_protocol::distribution::RelayToControl;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{HeadsetId, NodeId, Revision, UserId};

use super::outbox::Outbox;
use super::sessions::{AttachedSession, Sessions};

/// A request that is unanswered for this long goes to the next control node.
const NODE_TIMEOUT_MS: u32 = 250;

/// `controls` are the connections to the control nodes that have a majority. A headset's two relays
/// usually start with different ones.
pub(super) fn forward_request(
    request: HeadsetRequest,
    (headset_connection, session): (ConnectionId, &AttachedSession),
    (relay, revision): (NodeId, Option<Revision>),
    controls: impl Iterator<Item = ConnectionId>,
    outbox: &mut Outbox,
) {
    let controls = Vec::from_iter(controls);
    if !request.has_valid_size() {
        return;
    }
    let attempt = relay.0 as usize + (request.age_ms / NODE_TIMEOUT_MS) as usize;
    if let Some(index) = attempt.checked_rem(controls.len()) {
        let requester = Requester { user: session.subject.0, headset: session.headset.0 };
        let forwarded = ForwardedRequest {
            requester,
            request,
            relay_revision: revision.unwrap_or_default().into(),
        };
        outbox.send_message(controls[index], RelayToControl::Request(forwarded).into_bytes());
    } else {
        let reason =
            "no majority of control nodes is reachable; existing routes keep carrying voice".into();
        let reply = RequestReply { nonce: request.nonce, reason, ..RequestReply::default() };
        outbox.send_message(headset_connection, RelayMessage::Reply(reply).into_bytes());
    }
}

pub(super) fn forward_reply(
    ForwardedReply { requester, reply }: ForwardedReply,
    sessions: &Sessions,
    outbox: &mut Outbox,
) {
    if let Some(connection) =
        sessions.find_connection(UserId(requester.user), HeadsetId(requester.headset))
    {
        outbox.send_message(connection, RelayMessage::Reply(reply).into_bytes());
    }
}
