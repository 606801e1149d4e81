//! An enrolment token for many pooled devices, each of which gives its label. See
//! `journal/rack-enrolment.md`.

use prost::Message;
use quayvox_routing::operation::{AddDevice, AddHeadset};
use quayvox_routing::{Change, HeadsetId, Operation, SiteId, Snapshot, UserKind};

use super::{Enrolments, State};
use crate::{Redemption, Rejection, RejectionKind};

/// From rules version 4.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Rack {
    /// The site of each device.
    #[prost(uint32, optional, tag = 1)]
    pub site: Option<u32>,
    #[prost(uint32, tag = 2)]
    pub remaining_count: u32,
    /// The routing version at the token's creation. The state assigns it.
    #[prost(uint64, tag = 3)]
    pub created_at_version: u64,
}

impl Rack {
    /// Returns the change that enrols the device, and adds it if its label is new.
    pub(super) fn build_enrolment(
        &self,
        redemption: &Redemption,
        enrolments: &Enrolments,
        snapshot: &Snapshot,
    ) -> Result<Change, Rejection> {
        let label = redemption.label.clone().ok_or_else(|| {
            RejectionKind::Invalid.with_message("a rack's enrolment token needs the device's label")
        })?;
        let site = self.site.map(SiteId);
        let enrolment =
            Operation::from(AddHeadset { user: label.clone(), headset: redemption.headset });
        let Some(device) = snapshot.find_user(&label) else {
            let site = site.map(|id| snapshot.topology.sites[&id].name.to_string());
            return Ok(Change::from_iter([AddDevice { label, site, id: None }.into(), enrolment]));
        };
        let own_keys = (device.id, HeadsetId(0))..=(device.id, HeadsetId(u32::MAX));
        let was_enrolled = enrolments.headsets.range(own_keys).next().is_some();
        let cause = if device.kind != UserKind::Device {
            "is no pooled device"
        } else if device.site != site {
            "belongs to another site than the token"
        } else if !device.headsets.is_empty() {
            "is already enrolled"
        } else if device.holder.is_some() {
            "is assigned to a user"
        } else if was_enrolled && device.changed_at.0 > self.created_at_version {
            // A stolen unit has the token.
            "was revoked or changed after the token was created"
        } else {
            return Ok(enrolment.into());
        };
        let message =
            format!("{label:?} {cause}; use another label, or a token from `ctl device enrol`");
        Err(RejectionKind::Conflict.with_message(message))
    }
}

impl State {
    /// Fails if the log would reject `redemption` at `time_ms`.
    pub fn check_rack_redemption(
        &self,
        redemption: &Redemption,
        time_ms: i64,
    ) -> Result<(), Rejection> {
        let Self { enrolments, principals, snapshot, .. } = self;
        let token = enrolments.check_redemption(&redemption.hash, time_ms, principals, snapshot)?;
        token
            .rack
            .map_or(Ok(()), |rack| rack.build_enrolment(redemption, enrolments, snapshot).map(drop))
    }
}
