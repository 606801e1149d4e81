//! Audio files that play to a channel.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AnnouncementQuery {
    #[serde(default = "crate::generate_key")]
    pub key: String,
    pub channel: String,
    /// The talker that listeners see, which no user may be called. The default is `Announcement to CHANNEL`.
    pub name: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Announcement {
    pub channel: String,
    pub talker: String,
    pub duration_ms: u64,
    /// An earlier request had this key, so this one has played nothing.
    pub repeated: bool,
}
