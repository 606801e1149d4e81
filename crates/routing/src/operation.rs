//! Routing changes. An [`Operation`] is stored in the log and in deltas, and shown in the audit log.
//! Clients can submit only a [`PublicOperation`].
//! Operations refer to entities by name, so that one batch can create and use them.

use serde::{Deserialize, Serialize};

use crate::Role;

/// An atomic batch: its operations apply in order and produce one version, or none applies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub operations: Vec<Operation>,
}

impl<T: Into<Operation>> FromIterator<T> for Change {
    fn from_iter<I: IntoIterator<Item = T>>(operations: I) -> Self {
        Self { operations: operations.into_iter().map(Into::into).collect() }
    }
}

impl From<Operation> for Change {
    fn from(operation: Operation) -> Self {
        Self { operations: vec![operation] }
    }
}

macro_rules! define_records {
    ($($(#[$attribute:meta])* $name:ident = $tag:tt $fields:tt)*) => {
        #[derive(Clone, PartialEq, Eq, Serialize, Deserialize, prost::Oneof)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(tag = "op", rename_all = "snake_case")]
        pub enum Operation {
            $(#[prost(message, tag = $tag)] $name($name),)*
        }

        $(
            $(#[$attribute])*
            #[derive(Clone, PartialEq, Eq, Serialize, Deserialize, prost::Message)]
            #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
            #[serde(deny_unknown_fields)]
            pub struct $name $fields

            impl From<$name> for Operation {
                fn from(operation: $name) -> Self {
                    Self::$name(operation)
                }
            }
        )*
    };
}

macro_rules! define_operations {
    (public { $($(#[$attribute:meta])* $name:ident = $tag:tt $fields:tt)* } internal { $($internal:tt)* }) => {
        define_records!($($(#[$attribute])* $name = $tag $fields)* $($internal)*);

        #[derive(Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(tag = "op", rename_all = "snake_case")]
        pub enum PublicOperation {
            $($name($name),)*
        }

        impl From<PublicOperation> for Operation {
            fn from(operation: PublicOperation) -> Self {
                match operation {
                    $(PublicOperation::$name(fields) => Self::$name(fields),)*
                }
            }
        }
    };
}

define_operations! { public {
    AddSite = 1 {
        #[prost(string, tag = 1)] pub name: String,
    }
    /// Sets how many relays of the site take headsets. With 0, the number follows the site's load.
    UpdateSite = 26 {
        #[prost(string, tag = 1)] pub site: String,
        #[prost(uint32, tag = 2)] pub active_relays: u32,
    }
    /// Sets after how many seconds an unacknowledged emergency of the site escalates; 1 to 600.
    SetEscalationTimeout = 240 {
        #[prost(string, tag = 1)] pub site: String,
        #[prost(uint32, tag = 2)] pub timeout_s: u32,
    }
    /// Fails while a node, user or channel belongs to the site.
    RemoveSite = 2 {
        #[prost(string, tag = 1)] pub site: String,
    }
    AddNode = 3 {
        #[prost(string, tag = 1)] pub name: String,
        #[serde(with = "role_name")]
        #[cfg_attr(feature = "openapi", schema(value_type = Role))]
        #[prost(enumeration = "Role", tag = 2)] pub role: i32,
        #[prost(string, tag = 3)] pub site: String,
        #[prost(string, tag = 4)] pub address: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 5)] pub api_address: Option<String>,
    }
    /// Absent fields keep their values.
    UpdateNode = 4 {
        #[prost(string, tag = 1)] pub node: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub address: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 3)] pub api_address: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 4)] pub draining: Option<bool>,
    }
    /// Sets the DNS name that is resolved when the node's address fails. An empty `host` clears it.
    SetNodeHost = 40 {
        #[prost(string, tag = 1)] pub node: String,
        #[prost(string, tag = 2)] pub host: String,
    }
    /// Names the room of a relay: the relays of one site and room can fail together. An empty `room` clears it.
    SetNodeRoom = 42 {
        #[prost(string, tag = 1)] pub node: String,
        #[prost(string, tag = 2)] pub room: String,
    }
    RemoveNode = 5 {
        #[prost(string, tag = 1)] pub node: String,
    }
    AddUser = 6 {
        #[prost(string, tag = 1)] pub name: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub site: Option<String>,
        #[serde(default)]
        #[prost(bool, tag = 3)] pub dispatcher: bool,
        /// The employee number. People who have one may share a name.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 4)] pub number: Option<String>,
        /// An id that is not in use, in place of the next one. No client can set it.
        #[serde(skip)]
        #[prost(uint32, optional, tag = 400)] pub id: Option<u32>,
        /// For an `id` that has had a badge: a serial that none of its badges had.
        #[serde(skip)]
        #[prost(uint32, tag = 401)] pub badge_serial: u32,
    }
    /// Absent fields keep their values; an empty `site` or `number` clears it.
    UpdateUser = 7 {
        #[prost(string, tag = 1)] pub user: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub name: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 3)] pub site: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 4)] pub dispatcher: Option<bool>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 5)] pub number: Option<String>,
    }
    /// Also ends the user's memberships and revokes the user's headsets. `user` may be a device.
    RemoveUser = 8 {
        #[prost(string, tag = 1)] pub user: String,
    }
    AddChannel = 9 {
        #[prost(string, tag = 1)] pub name: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub site: Option<String>,
        #[serde(default)]
        #[prost(bool, tag = 3)] pub priority: bool,
        #[serde(default)]
        #[prost(bool, tag = 4)] pub safety_critical: bool,
        /// Implies `priority`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        #[prost(bool, tag = 5)] pub evacuation: bool,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        #[prost(bool, tag = 6)] pub recorded: bool,
        /// An id that is not in use, in place of the next one. No client can set it.
        #[serde(skip)]
        #[prost(uint32, optional, tag = 400)] pub id: Option<u32>,
    }
    /// Absent fields keep their values; an empty `site` clears it.
    UpdateChannel = 10 {
        #[prost(string, tag = 1)] pub channel: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub name: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 3)] pub site: Option<String>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 4)] pub priority: Option<bool>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 5)] pub safety_critical: Option<bool>,
        /// Setting it sets `priority`, and clearing `priority` clears it.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 6)] pub evacuation: Option<bool>,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(bool, optional, tag = 7)] pub recorded: Option<bool>,
    }
    /// Also ends the channel's memberships.
    RemoveChannel = 11 {
        #[prost(string, tag = 1)] pub channel: String,
    }
    /// Adds a member, or sets an existing member's speak right.
    Join = 12 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(string, tag = 2)] pub channel: String,
        #[serde(default)]
        #[prost(bool, tag = 3)] pub listen_only: bool,
    }
    Leave = 13 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(string, tag = 2)] pub channel: String,
    }
    /// The user may speak in `to` if the user could speak in either channel.
    Move = 14 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(string, tag = 2)] pub from: String,
        #[prost(string, tag = 3)] pub to: String,
    }
    Mute = 15 {
        #[prost(string, tag = 1)] pub user: String,
    }
    Unmute = 16 {
        #[prost(string, tag = 1)] pub user: String,
    }
    RevokeHeadset = 18 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(uint32, tag = 2)] pub headset: u32,
    }
    /// A pooled device. Its label shares the namespace of users.
    AddDevice = 50 {
        #[prost(string, tag = 1)] pub label: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub site: Option<String>,
        /// An id that is not in use, in place of the next one. No client can set it.
        #[serde(skip)]
        #[prost(uint32, optional, tag = 400)] pub id: Option<u32>,
    }
    /// Does nothing if the device has no holder.
    SignOut = 51 {
        #[prost(string, tag = 1)] pub device: String,
    }
    /// Also signs out the device's previous holder, and the user's previous device.
    SignIn = 54 {
        #[prost(string, tag = 1)] pub device: String,
        #[prost(string, tag = 2)] pub user: String,
    }
    /// The members of `channels`, and of the patches that those are in, hear each other.
    AddPatch = 52 {
        #[prost(string, repeated, tag = 1)] pub channels: Vec<String>,
    }
    /// Takes the channel out of its patch. Two or more remaining channels stay patched.
    RemovePatch = 53 {
        #[prost(string, tag = 1)] pub channel: String,
        /// Other channels of the patch that leave it too, and stay patched with `channel`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        #[prost(string, repeated, tag = 2)] pub companions: Vec<String>,
    }
    /// Sets whether workers' pages may speak in the channel while it is safety-critical.
    AllowPages = 282 {
        #[prost(string, tag = 1)] pub channel: String,
        #[prost(bool, tag = 2)] pub allowed: bool,
    }
} internal {
    /// Records how many active relays the site's measured load needs.
    SizeSite = 360 {
        #[prost(string, tag = 1)] pub site: String,
        #[prost(uint32, tag = 2)] pub relay_count: u32,
    }
    /// Adds a guest, a line or an announcement. All of its headsets have `profile`.
    AddExternalUser = 280 {
        #[prost(string, tag = 1)] pub name: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(string, optional, tag = 2)] pub site: Option<String>,
        #[serde(with = "crate::capabilities::profile_name")]
        #[cfg_attr(feature = "openapi", schema(value_type = crate::Profile))]
        #[prost(enumeration = "crate::Profile", tag = 3)] pub profile: i32,
        /// In Unix milliseconds.
        #[serde(skip_serializing_if = "Option::is_none")]
        #[prost(int64, optional, tag = 4)] pub expires_at_ms: Option<i64>,
    }
    /// Follows the headset's `AddHeadset`, in the same change.
    SetHeadsetProfile = 281 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(uint32, tag = 2)] pub headset: u32,
        #[serde(with = "crate::capabilities::profile_name")]
        #[cfg_attr(feature = "openapi", schema(value_type = crate::Profile))]
        #[prost(enumeration = "crate::Profile", tag = 3)] pub profile: i32,
    }
    /// Invalidates the user's previous badge, even if every control disk rolls back.
    ChangeBadge = 59 {
        #[prost(string, tag = 1)] pub user: String,
    }
    /// Ends the caller's previous call. Fails if the callee is in another.
    StartCall = 55 {
        #[prost(string, tag = 1)] pub caller: String,
        #[prost(string, tag = 2)] pub callee: String,
    }
    AnswerCall = 56 {
        #[prost(string, tag = 1)] pub user: String,
    }
    EndCall = 57 {
        #[prost(string, tag = 1)] pub user: String,
    }
    /// Adds a browser user, or sets its sites and ends its routes to other sites.
    PutBrowserUser = 58 {
        #[prost(string, tag = 1)] pub name: String,
        /// Site ids; empty means all.
        #[prost(uint32, repeated, tag = 2)] pub sites: Vec<u32>,
    }
    /// Makes a user with the profile `line` slot `index` of a bridge's line, or changes the slot.
    /// Without `line`, the user stops being a slot, and can be removed.
    SetLine = 320 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(message, optional, boxed, tag = 2)] pub line: Option<Box<crate::Line>>,
        #[prost(uint32, tag = 3)] pub index: u32,
    }
    /// Records the telephone call of a line's slot, or its end.
    SetLineCall = 321 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(message, optional, tag = 2)] pub call: Option<crate::LineCall>,
    }
    /// Begins a phase of the rotation to the CA with the id `authority`. Certificates are PEM.
    RotateAuthority = 41 {
        #[prost(string, tag = 1)] pub authority: String,
        #[prost(enumeration = "crate::RotationPhase", tag = 2)] pub phase: i32,
        #[prost(string, tag = 3)] pub certificate: String,
        /// Empty once the rotation has finished.
        #[prost(string, tag = 4)] pub previous_certificate: String,
    }
    /// Makes a certificate valid, so only its issuer adds one.
    AddHeadset = 17 {
        #[prost(string, tag = 1)] pub user: String,
        #[prost(uint32, tag = 2)] pub headset: u32,
    }
}}

impl PublicOperation {
    /// For `#[serde(deserialize_with)]`: refuses internal operations.
    pub fn deserialize_list<'de, D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Operation>, D::Error> {
        Ok(Vec::<Self>::deserialize(deserializer)?.into_iter().map(Into::into).collect())
    }
}

impl Operation {
    pub fn add_site(name: &str) -> Self {
        AddSite { name: name.into() }.into()
    }

    pub fn add_user(name: &str) -> Self {
        AddUser { name: name.into(), ..AddUser::default() }.into()
    }

    pub fn add_channel(name: &str) -> Self {
        AddChannel { name: name.into(), ..AddChannel::default() }.into()
    }

    pub fn join_channel(user: &str, channel: &str, listen_only: bool) -> Self {
        Join { user: user.into(), channel: channel.into(), listen_only }.into()
    }

    pub fn leave_channel(user: &str, channel: &str) -> Self {
        Leave { user: user.into(), channel: channel.into() }.into()
    }

    pub fn move_user(user: &str, from: &str, to: &str) -> Self {
        Move { user: user.into(), from: from.into(), to: to.into() }.into()
    }

    pub fn mute_user(user: &str) -> Self {
        Mute { user: user.into() }.into()
    }

    pub fn unmute_user(user: &str) -> Self {
        Unmute { user: user.into() }.into()
    }

    pub fn changes_topology(&self) -> bool {
        use Operation::{AddNode, AddSite, RemoveNode, RemoveSite, UpdateNode, UpdateSite};
        matches!(
            self,
            AddSite(_)
                | UpdateSite(_)
                | RemoveSite(_)
                | AddNode(_)
                | UpdateNode(_)
                | RemoveNode(_)
                | Self::SetNodeHost(_)
                | Self::SetNodeRoom(_)
                | Self::SetEscalationTimeout(_)
                | Self::SizeSite(_)
                | Self::RotateAuthority(_)
        )
    }

    /// Returns the id that an addition states for its user or channel.
    pub fn get_requested_id(&self) -> Option<u32> {
        match self {
            Self::AddUser(AddUser { id, .. })
            | Self::AddDevice(AddDevice { id, .. })
            | Self::AddChannel(AddChannel { id, .. }) => *id,
            _ => None,
        }
    }

    /// Only an admin may change sites, nodes, what is recorded, and where pages may speak.
    pub fn needs_admin(&self) -> bool {
        match self {
            Self::AddChannel(add) => add.recorded,
            Self::UpdateChannel(update) => update.recorded.is_some(),
            Self::AllowPages(_) => true,
            _ => self.changes_topology(),
        }
    }

    /// Returns the name of the user that the operation creates or changes.
    pub fn get_user_name(&self) -> Option<&str> {
        match self {
            Self::AddUser(AddUser { name: user, .. })
            | Self::UpdateUser(UpdateUser { user, .. })
            | Self::RemoveUser(RemoveUser { user })
            | Self::Join(Join { user, .. })
            | Self::Leave(Leave { user, .. })
            | Self::Move(Move { user, .. })
            | Self::Mute(Mute { user })
            | Self::Unmute(Unmute { user })
            | Self::AddHeadset(AddHeadset { user, .. })
            | Self::AddExternalUser(AddExternalUser { name: user, .. })
            | Self::SetHeadsetProfile(SetHeadsetProfile { user, .. })
            | Self::AddDevice(AddDevice { label: user, .. })
            | Self::SignOut(SignOut { device: user })
            | Self::SignIn(SignIn { user, .. })
            | Self::StartCall(StartCall { caller: user, .. })
            | Self::AnswerCall(AnswerCall { user })
            | Self::EndCall(EndCall { user })
            | Self::SetLine(SetLine { user, .. })
            | Self::SetLineCall(SetLineCall { user, .. })
            | Self::ChangeBadge(ChangeBadge { user })
            | Self::PutBrowserUser(PutBrowserUser { name: user, .. })
            | Self::RevokeHeadset(RevokeHeadset { user, .. }) => Some(user),
            _ => None,
        }
    }
}

/// Protobuf holds an enumeration as `i32`; JSON shows its name.
mod role_name {
    use super::*;

    pub fn serialize<S: serde::Serializer>(role: &i32, serializer: S) -> Result<S::Ok, S::Error> {
        Role::try_from(*role).map_err(serde::ser::Error::custom)?.serialize(serializer)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<i32, D::Error> {
        Role::deserialize(deserializer).map(Into::into)
    }
}
