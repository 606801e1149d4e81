//! The names within an operation.

use crate::EntityKind::{self, Channel, Node, Site, User};
use crate::{Operation, fold_name, fold_number, normalize_spacing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameUse {
    /// The name of an existing entity.
    Reference,
    /// The name that an addition or a rename assigns.
    Assignment,
}

/// Equal for all spellings of a name or number, and for the qualified names of namesakes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NameKey(u8, String);

impl NameKey {
    pub fn new(kind: EntityKind, name: &str) -> Self {
        let name = normalize_spacing(name);
        let folded_name = match kind {
            User => fold_number(name.split(" (").next().unwrap_or_default()),
            _ => fold_name(&name),
        };
        Self(kind as u8, folded_name)
    }
}

/// `$borrow` is `&` or `&mut`.
macro_rules! visit_names {
    ($operation:expr, $visit:expr, $($borrow:tt)+) => {{
        use Operation as O;
        let (kind, subject, assigned, site, channels) = match $operation {
            O::AddSite(add) => (Site, None, Some($($borrow)+ add.name), None, [None, None]),
            O::UpdateSite(UpdateSite { site, .. })
            | O::SetEscalationTimeout(SetEscalationTimeout { site, .. })
            | O::SizeSite(SizeSite { site, .. })
            | O::RemoveSite(RemoveSite { site }) => (Site, Some(site), None, None, [None, None]),
            O::AddNode(add) => {
                (Node, None, Some($($borrow)+ add.name), Some($($borrow)+ add.site), [None, None])
            }
            O::RotateAuthority(_) => (Node, None, None, None, [None, None]),
            O::UpdateNode(UpdateNode { node, .. })
            | O::SetNodeHost(SetNodeHost { node, .. })
            | O::SetNodeRoom(SetNodeRoom { node, .. })
            | O::RemoveNode(RemoveNode { node }) => {
                (Node, Some(node), None, None, [None, None])
            }
            O::PutBrowserUser(PutBrowserUser { name, .. }) => (User, None, Some(name), None, [None, None]),
            O::SignIn(SignIn { user, device: other })
            | O::StartCall(StartCall { caller: user, callee: other }) => {
                $visit(User, NameUse::Reference, user);
                (User, Some(other), None, None, [None, None])
            }
            O::AddPatch(AddPatch { channels }) => {
                for channel in channels {
                    $visit(Channel, NameUse::Reference, channel);
                }
                return;
            }
            O::AddUser(AddUser { name, site, .. })
            | O::AddExternalUser(AddExternalUser { name, site, .. })
            | O::AddDevice(AddDevice { label: name, site, .. }) => {
                (User, None, Some(name), site.into(), [None, None])
            }
            O::UpdateUser(UpdateUser { user, name, site, .. }) => {
                (User, Some(user), name.into(), site.into(), [None, None])
            }
            O::AddChannel(AddChannel { name, site, .. }) => {
                (Channel, None, Some(name), site.into(), [None, None])
            }
            O::UpdateChannel(UpdateChannel { channel, name, site, .. }) => {
                (Channel, Some(channel), name.into(), site.into(), [None, None])
            }
            O::RemovePatch(RemovePatch { channel, companions }) => {
                for channel in std::iter::once(channel).chain(companions) {
                    $visit(Channel, NameUse::Reference, channel);
                }
                return;
            }
            O::RemoveChannel(RemoveChannel { channel }) | O::AllowPages(AllowPages { channel, .. }) => {
                (Channel, Some(channel), None, None, [None, None])
            }
            O::Join(Join { user, channel, .. }) | O::Leave(Leave { user, channel }) => {
                (User, Some(user), None, None, [Some(channel), None])
            }
            O::Move(Move { user, from, to }) => (User, Some(user), None, None, [Some(from), Some(to)]),
            O::RemoveUser(RemoveUser { user })
            | O::SignOut(SignOut { device: user })
            | O::AnswerCall(AnswerCall { user })
            | O::EndCall(EndCall { user })
            | O::ChangeBadge(ChangeBadge { user })
            | O::SetLine(SetLine { user, .. })
            | O::SetLineCall(SetLineCall { user, .. })
            | O::Mute(Mute { user })
            | O::Unmute(Unmute { user })
            | O::SetHeadsetProfile(SetHeadsetProfile { user, .. })
            | O::AddHeadset(AddHeadset { user, .. })
            | O::RevokeHeadset(RevokeHeadset { user, .. }) => {
                (User, Some(user), None, None, [None, None])
            }
        };
        let [first_channel, second_channel] = channels;
        let references =
            [(kind, subject), (Site, site), (Channel, first_channel), (Channel, second_channel)];
        for (kind, name) in references {
            if let Some(name) = name {
                $visit(kind, NameUse::Reference, name);
            }
        }
        if let Some(name) = assigned {
            $visit(kind, NameUse::Assignment, name);
        }
    }};
}

impl Operation {
    /// Visits the references, and then the assigned name.
    pub fn visit_names<'a>(&'a self, mut visit: impl FnMut(EntityKind, NameUse, &'a String)) {
        use crate::operation::*;
        visit_names!(self, visit, &)
    }

    /// Visits the names in the order of [`Self::visit_names`].
    pub fn visit_names_mut(&mut self, mut visit: impl FnMut(EntityKind, NameUse, &mut String)) {
        use crate::operation::*;
        visit_names!(self, visit, &mut)
    }

    /// Returns the name that the operation frees and the one that it assigns, if it adds, renames
    /// or removes a user or channel.
    pub fn get_name_change(&self) -> Option<(EntityKind, Option<&str>, Option<&str>)> {
        Some(match self {
            Self::AddUser(add) => (User, None, Some(&add.name)),
            Self::AddExternalUser(add) => (User, None, Some(&add.name)),
            Self::AddDevice(add) => (User, None, Some(&add.label)),
            Self::UpdateUser(update) => (User, Some(&update.user), Some(update.name.as_ref()?)),
            Self::RemoveUser(remove) => (User, Some(&remove.user), None),
            Self::AddChannel(add) => (Channel, None, Some(&add.name)),
            Self::UpdateChannel(update) => {
                (Channel, Some(&update.channel), Some(update.name.as_ref()?))
            }
            Self::RemoveChannel(remove) => (Channel, Some(&remove.channel), None),
            _ => return None,
        })
    }

    /// Returns the employee number that the operation assigns; an empty one clears it.
    pub fn get_assigned_number(&self) -> Option<&str> {
        match self {
            Self::AddUser(add) => add.number.as_deref(),
            Self::UpdateUser(update) => update.number.as_deref(),
            _ => None,
        }
    }

    /// Returns the names and numbers that may denote another entity, or none, after the operation.
    /// A number that it frees is represented by the name of its user.
    pub fn list_changed_names(&self) -> Vec<NameKey> {
        let (kind, old_name, new_name) = self.get_name_change().unwrap_or((User, None, None));
        let number = self.get_assigned_number();
        let names = [old_name.or(number.and(self.get_user_name())), new_name, number];
        names.into_iter().flatten().map(|name| NameKey::new(kind, name)).collect()
    }

    /// Returns whether the operation holds a name of `kind` that folds to `folded_name`.
    pub fn has_name(&self, kind: EntityKind, folded_name: &str) -> bool {
        let mut has_name = false;
        self.visit_names(|other_kind, _, name| {
            has_name |= other_kind == kind && fold_name(name) == folded_name;
        });
        has_name
    }
}
