//! A bridge's telephone and radio lines, and the bridge's own exchange with control nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayvox_protocol::lease::LeaseRequest;
use quayvox_routing::{Line, LineCall, Radio, Revision, Topology, UserId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// In an update, absent fields keep their values, and an empty text or a timeout of 0 clears one.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LineRequest {
    /// The idempotency key.
    pub key: String,
    pub name: String,
    /// Only in an update.
    pub new_name: Option<String>,
    pub extension: Option<String>,
    pub channel: Option<String>,
    /// The person whom each call rings, in place of a channel.
    pub user: Option<String>,
    /// The most concurrent calls; the default is 10.
    pub max_calls: Option<u32>,
    /// Callers talk only after a DTMF key.
    pub talk_key: Option<bool>,
    /// The number that an escalated emergency rings.
    pub emergency_number: Option<String>,
    /// It plays the evacuations of its site; the default is true.
    pub evacuations: Option<bool>,
    /// This and the following fields make the line a radio; see `Radio`.
    pub rtp_listen: Option<String>,
    pub rtp_send: Option<String>,
    pub codec: Option<String>,
    pub sound_device: Option<String>,
    pub serial_port: Option<String>,
    pub detects_voice: Option<bool>,
    /// The name of the only bridge that may run the line.
    pub bridge: Option<String>,
    pub lead_ms: Option<u32>,
    pub transmit_timeout_s: Option<u32>,
    pub rtp_timeout_s: Option<u32>,
    pub network: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LineRemovalRequest {
    pub key: String,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DialRequest {
    pub key: String,
    pub number: String,
    /// The default is the first telephone line that has a free slot, preferring one to the same target.
    pub line: Option<String>,
    /// The default is where `line` leads.
    pub channel: Option<String>,
    /// The person who gets a private call once the number answers.
    pub user: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DropRequest {
    pub key: String,
    /// A call's `user`; or the number or name of a caller who has only one call.
    pub caller: String,
    /// A conflict if the call has started or changed after this version.
    pub base_version: Option<quayvox_routing::Version>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LineDetails {
    pub name: String,
    pub extension: Option<String>,
    /// Null for a line to a person, and after the channel's removal.
    pub channel: Option<String>,
    pub user: Option<String>,
    pub max_calls: u32,
    pub talk_key: bool,
    pub emergency_number: Option<String>,
    /// It plays the evacuations of its site.
    pub evacuations: bool,
    pub radio: Option<Radio>,
    /// The bridge that runs a radio line now.
    pub active_bridge: Option<String>,
    /// Why the line is dead.
    pub problem: Option<String>,
    pub calls: Vec<LineCallDetails>,
    /// The number and the cause of the latest call that was dialled in vain.
    pub last_dial_failure: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LineCallDetails {
    /// The name under which the caller is on the board, and is muted or dropped.
    pub user: String,
    pub number: String,
    pub name: String,
    pub outgoing: bool,
    /// The far end has not answered yet.
    pub dialling: bool,
    pub muted: bool,
    /// The channel or person.
    pub target: Option<String>,
    pub bridge: String,
}

/// What a bridge sends to each control node, four times a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BridgeReport {
    pub lease: LeaseRequest,
    pub software_version: String,
    /// The bridge has started each call that it was told to dial up to this revision.
    pub revision: Revision,
    /// The [`LineDirectory::digest`] that it holds.
    pub directory_digest: u64,
    /// It can start the headset of each slot at `revision`.
    pub has_all_certificates: bool,
    /// It takes no new calls.
    pub is_draining: bool,
    /// By the slot's user.
    pub calls: BTreeMap<UserId, LineCall>,
    /// The slots of the outgoing calls that are not answered yet.
    pub dialling_users: BTreeSet<UserId>,
    /// By line name.
    pub dial_failures: BTreeMap<String, String>,
    /// Why it can carry no telephone call.
    pub telephone_problem: Option<String>,
    /// The starts of the numbers that it dials; none without a PBX.
    pub allowed_prefixes: Vec<String>,
    /// The radio lines whose lease it holds, each with its fault.
    pub radios: BTreeMap<UserId, Option<String>>,
    /// Why it may take no radio line.
    pub radio_problem: Option<String>,
}

impl BridgeReport {
    pub fn allows_number(&self, number: &str) -> bool {
        self.allowed_prefixes.iter().any(|prefix| number.starts_with(prefix))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BridgeUpdate {
    /// The radio lines for which the bridge has this node's vote.
    pub votes: BTreeSet<UserId>,
    /// The node is part of a majority.
    pub is_ready: bool,
    pub revision: Revision,
    /// Absent if the bridge holds it already.
    pub directory: Option<LineDirectory>,
}

/// All that a bridge needs to know of the routes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LineDirectory {
    pub digest: u64,
    pub topology: Arc<Topology>,
    pub lines: Vec<DirectoryLine>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryLine {
    pub line: Line,
    /// Its channel or person exists.
    pub has_target: bool,
    /// The emergency slot is the last, if `line` has an `emergency_number`.
    pub slots: Vec<DirectorySlot>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectorySlot {
    pub user: UserId,
    pub call: Option<LineCall>,
    /// The name of the person to whom `call` leads.
    pub callee: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotCertificateRequest {
    /// A PKCS #10 request, in PEM.
    pub certificate_request: String,
    pub users: Vec<UserId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotCertificates {
    pub ca_certificate: String,
    /// It omits each user that is no line's slot.
    pub certificates: BTreeMap<UserId, String>,
}
