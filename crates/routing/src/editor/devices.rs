//! Operations on pooled devices. See `journal/pooled-devices.md`.

use super::*;
use crate::operation::{AddDevice, SignIn};

impl Snapshot {
    pub(super) fn add_device(&mut self, AddDevice { label, site, id }: &AddDevice) -> EditResult {
        let id = self.create_user(UserKind::Device, label, None, *id)?;
        self.edit_user(id).site = self.resolve_optional_site(site.as_deref())?;
        Ok(())
    }

    pub(super) fn change_badge(&mut self, name: &str) -> EditResult {
        let user = self.edit_user(self.resolve_user_of_kind(name, &[UserKind::Person])?);
        user.badge_serial = user.badge_serial.wrapping_add(1);
        Ok(())
    }

    /// A repeated sign-in gets a new `holding_changed_at` too, which unlocks the device.
    pub(super) fn sign_in_user(&mut self, operation: &SignIn) -> EditResult {
        let device = self.resolve_user_of_kind(&operation.device, &[UserKind::Device])?;
        let holder = self.resolve_user_of_kind(&operation.user, &[UserKind::Person])?;
        self.end_holding(device);
        self.end_holding(holder);
        self.edit_holding(device).holder = Some(holder);
        self.edit_holding(holder).device = Some(device);
        Ok(())
    }

    pub(super) fn sign_out_device(&mut self, label: &str) -> EditResult {
        let device = self.resolve_user_of_kind(label, &[UserKind::Device])?;
        self.end_holding(device);
        // A sign-in that is still in flight then conflicts.
        self.edit_holding(device);
        Ok(())
    }

    /// `id` is a device or its holder. The holder's call ends too.
    pub(super) fn end_holding(&mut self, id: UserId) {
        let (device, holder) = match *self.users[&id] {
            User { holder: Some(holder), .. } => (id, holder),
            User { device: Some(device), .. } => (device, id),
            _ => return,
        };
        self.end_call(holder);
        self.edit_holding(device).holder = None;
        self.edit_holding(holder).device = None;
    }

    fn edit_holding(&mut self, id: UserId) -> &mut User {
        let user = self.edit_user_status(id);
        user.holding_changed_at = user.changed_at;
        user
    }
}
