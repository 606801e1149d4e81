//! Requests from a headset, through a relay, to the control group. See `journal/headset-requests.md`.

use super::WireRevision;

/// In bytes, for a badge or a user's name.
pub const MAX_REQUEST_TEXT_LENGTH: usize = 512;

#[derive(Clone, PartialEq, Eq, prost::Oneof)]
#[prost(skip_debug)]
pub enum RequestAction {
    /// With a badge.
    #[prost(string, tag = "10")]
    SignIn(String),
    #[prost(message, tag = "11")]
    SignOut(()),
    /// With the callee's name or employee number.
    #[prost(string, tag = "12")]
    StartCall(String),
    /// With the call's channel.
    #[prost(uint32, tag = "13")]
    AnswerCall(u32),
    #[prost(uint32, tag = "14")]
    EndCall(u32),
    /// Reverts the device's own sign-out, which its holder's badge has superseded.
    #[prost(message, tag = "15")]
    ResumeHolding(BadgeOwner),
    #[prost(message, tag = "300")]
    CallDispatch(DispatchCall),
}

/// A call to a dispatcher whom the control group chooses.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct DispatchCall {
    /// Where the headset is.
    #[prost(uint32, tag = "1")]
    pub site: u32,
    /// The callee of the headset's previous call, if that user did not answer.
    #[prost(uint32, optional, tag = "2")]
    pub unanswered_user: Option<u32>,
}

/// Identifies a badge without its value.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct BadgeOwner {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(uint32, tag = "2")]
    pub badge_serial: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestKind {
    SignIn,
    SignOut,
    StartCall,
    AnswerCall,
    EndCall,
}

impl RequestAction {
    pub fn get_kind(&self) -> RequestKind {
        match self {
            Self::SignIn(_) | Self::ResumeHolding(_) => RequestKind::SignIn,
            Self::SignOut(()) => RequestKind::SignOut,
            Self::StartCall(_) | Self::CallDispatch(_) => RequestKind::StartCall,
            Self::AnswerCall(_) => RequestKind::AnswerCall,
            Self::EndCall(_) => RequestKind::EndCall,
        }
    }
}

/// Keeps badges out of logs.
impl std::fmt::Debug for RequestAction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.get_kind().fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum RequestPhase {
    /// Checked and committed at once.
    Single = 0,
    /// Only checked, after a read barrier. It changes nothing, however late it arrives.
    Prepare = 1,
    /// Follows `RequestOutcome::Prepared`. The log decides, so all copies get the same result.
    Commit = 2,
}

/// The headset repeats it to both relays until a final reply. It applies at most once.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeadsetRequest {
    /// Drawn at random for each request.
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    /// The time since the user's command.
    #[prost(uint32, tag = "2")]
    pub age_ms: u32,
    /// The last change of the device's holder that the headset knew of at the first attempt.
    #[prost(uint64, tag = "3")]
    pub device_version: u64,
    #[prost(enumeration = "RequestPhase", tag = "4")]
    pub phase: i32,
    /// For `RequestPhase::Commit`, the version of the reply that prepared the request.
    #[prost(uint64, tag = "5")]
    pub prepared_version: u64,
    #[prost(oneof = "RequestAction", tags = "10, 11, 12, 13, 14, 15, 300")]
    pub action: Option<RequestAction>,
}

impl HeadsetRequest {
    pub fn has_valid_size(&self) -> bool {
        match &self.action {
            Some(RequestAction::SignIn(text) | RequestAction::StartCall(text)) => {
                text.len() <= MAX_REQUEST_TEXT_LENGTH
            }
            _ => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum RequestOutcome {
    /// Not final: another attempt may succeed.
    Unavailable = 0,
    Accepted = 1,
    Rejected = 2,
    /// Not final: a majority is reachable, and the request is valid at the reply's revision.
    Prepared = 3,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct RequestReply {
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(enumeration = "RequestOutcome", tag = "2")]
    pub outcome: i32,
    /// That of an accepted request's change.
    #[prost(message, required, tag = "3")]
    pub revision: WireRevision,
    /// Empty if the request is accepted.
    #[prost(string, tag = "4")]
    pub reason: String,
    /// It answers `RequestPhase::Prepare`.
    #[prost(bool, tag = "5")]
    pub is_preparation: bool,
    /// With `Unavailable`: the version of a sign-out that preceded the badge, but is not in the device's
    /// view. Once it is, the device repeats the preparation with this `device_version`.
    #[prost(uint64, optional, tag = "440")]
    pub sign_out_version: Option<u64>,
}

/// The subject of a headset's certificate.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
pub struct Requester {
    #[prost(uint32, tag = "1")]
    pub user: u32,
    #[prost(uint32, tag = "2")]
    pub headset: u32,
}

/// From a relay to a control node.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ForwardedRequest {
    #[prost(message, required, tag = "1")]
    pub requester: Requester,
    #[prost(message, required, tag = "2")]
    pub request: HeadsetRequest,
    /// The relay's newest revision.
    #[prost(message, required, tag = "3")]
    pub relay_revision: WireRevision,
}

/// From a control node to a relay.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ForwardedReply {
    #[prost(message, required, tag = "1")]
    pub requester: Requester,
    #[prost(message, required, tag = "2")]
    pub reply: RequestReply,
}
