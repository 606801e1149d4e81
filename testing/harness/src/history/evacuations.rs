//! The evacuations that a scenario ordered, and what each headset and the roll call made of them.

use quayvox_routing::UserId;
use serde::{Deserialize, Serialize};

use crate::scenario::EvacuationOrigin;
use crate::time::{HarnessTime, Interval};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OrderedEvacuation {
    pub site: usize,
    pub by: EvacuationOrigin,
    /// From the order to start until the order to end. Each is repeated until it takes effect.
    pub interval: Interval,
}

/// One headset's part in evacuations.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvacuationRecord {
    pub soundings: Vec<Sounding>,
    /// When the wearer confirmed.
    pub confirmations: Vec<HarnessTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sounding {
    /// As the API shows it.
    pub id: String,
    pub site: usize,
    /// It also ends with a power-off, and when another evacuation takes its place.
    pub interval: Interval,
    /// The headset reported its end.
    pub has_ended: bool,
}

/// What the control group has logged of one evacuation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedEvacuation {
    pub id: String,
    pub is_active: bool,
    pub confirmed_users: Vec<UserId>,
}
