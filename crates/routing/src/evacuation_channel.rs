//! The implicit channel of an evacuation. Relays derive it from the evacuations that they hold, and
//! pass it to headsets among their alert channels. See `journal/evacuation.md`.

use crate::*;

/// Above each alert channel of a user.
const EVACUATION_FLAGS: u32 = 3 << 30;

impl ChannelId {
    /// Returns the channel that all evacuations of `site` share.
    pub const fn from_evacuated_site(site: SiteId) -> Self {
        Self(EVACUATION_FLAGS | site.0)
    }

    /// Returns `None` unless this is an evacuation's channel.
    pub fn get_evacuated_site(self) -> Option<SiteId> {
        self.0.checked_sub(EVACUATION_FLAGS).map(SiteId)
    }
}

impl User {
    /// Returns false for a console's browser, a line and an announcement, which no one wears at a site.
    pub fn is_on_roll_calls(&self) -> bool {
        self.get_capabilities().is_worn
    }

    /// `is_near` is whether the user's headset is near the relays of `site`. A line is at the site
    /// that it leads to, if there is one, wherever its bridge is.
    pub fn hears_evacuation(&self, site: SiteId, is_near: bool) -> bool {
        match &self.line {
            // Its far end is a rescue service, which must hear the emergency's voice.
            Some(slot) if slot.is_for_emergencies() => false,
            Some(slot) => {
                !slot.line.ignores_evacuations && self.site.map_or(is_near, |own| own == site)
            }
            None => is_near && self.get_capabilities().hears_evacuations,
        }
    }

    /// Returns whether the user may start, end and address an evacuation of `site`.
    pub fn may_evacuate_site(&self, site: SiteId) -> bool {
        self.dispatcher
            && self.site.is_none_or(|own| own == site)
            && self.may_reach_site(Some(site))
    }
}

impl Snapshot {
    /// Returns the channel on which those of `users` who may evacuate `site` speak. Its `listeners`
    /// has only them, because each relay adds the devices that are at the site.
    pub fn build_evacuation_channel<'a>(
        &self,
        site: SiteId,
        users: impl Iterator<Item = &'a User>,
    ) -> Channel {
        let id = ChannelId::from_evacuated_site(site);
        let site_name = self.topology.sites.get(&site).map_or("a removed site", |site| &site.name);
        let mut slice = ChannelSlice {
            id,
            name: format!("evacuation of {site_name}").into(),
            priority: true,
            evacuation: true,
            recorded: true,
            ..ChannelSlice::default()
        };
        for user in users.filter(|user| user.may_evacuate_site(site)) {
            let SpeakRight { speak_since, muted, .. } = user.get_radio_check_right();
            let (name, right_id) = (user.name.clone(), RightId::from_channel(id));
            slice.speakers.insert(user.id, Speaker { name, right_id, speak_since, muted });
        }
        let listeners = slice.speakers.keys().copied().collect();
        Channel { slice: slice.into(), site: Some(site), listeners }
    }
}
