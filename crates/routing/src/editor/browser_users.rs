//! Browser users, whose routes stay within their accounts' sites.

use super::*;
use crate::operation::PutBrowserUser;

impl User {
    /// Fails unless the user may have a route to `target`, which belongs to `site`.
    pub(super) fn check_reach(&self, target: &str, site: Option<SiteId>) -> EditResult {
        if self.may_reach_site(site) {
            return Ok(());
        }
        Err(OperationError::OutsideSites { user: self.name.to_string(), target: target.into() })
    }
}

impl Snapshot {
    pub(super) fn put_browser_user(
        &mut self,
        PutBrowserUser { name, sites }: &PutBrowserUser,
        edits: &mut RightEdits,
    ) -> EditResult {
        let id = match self.find_user(name) {
            Some(_) => self.resolve_user_of_kind(name, &[UserKind::Browser])?,
            None => self.create_user(UserKind::Browser, name, None, None)?,
        };
        self.browser_users.insert(id);
        let sites = Vec::from_iter(sites.iter().copied().map(SiteId));
        let is_home = |site: &SiteId| sites.len() == 1 && self.topology.sites.contains_key(site);
        let site = sites.first().copied().filter(is_home);
        let user = self.edit_user(id);
        (user.dispatcher, user.site, user.sites) = (true, site, sites);
        self.end_unreachable_routes(id, edits);
        Ok(())
    }

    /// Ends the memberships and the call of user `id` that [`User::check_reach`] would refuse.
    pub(super) fn end_unreachable_routes(&mut self, id: UserId, edits: &mut RightEdits) {
        let user = self.users[&id].clone();
        for channel in &user.channels {
            if !user.may_reach_site(self.channels[channel].site) {
                self.remove_member(id, *channel, edits);
            }
        }
        if self.find_call_partner(&user).is_some_and(|other| !user.may_reach_site(other.site)) {
            self.end_call(id);
        }
    }
}
