//! Versioned routing snapshots, views and the gate.
//!
//! A [`Change`] turns one immutable [`Snapshot`] into the next, and a [`Delta`] carries it to the
//! relays. A headset holds a [`View`], its slice of one snapshot. [`evaluate_gate`] decides whether
//! a frame may reach a listener.

mod active_relays;
mod addresses;
mod alert_audience;
mod alert_channel;
mod capabilities;
mod content;
mod delta;
mod description;
mod editor;
mod encrypted_copy;
mod entities;
mod evacuation_channel;
mod gate;
mod id_map;
mod ids;
mod line_changes;
mod lines;
mod losses;
mod name_index;
mod names;
mod numbers;
pub mod operation;
mod operation_names;
mod parallel;
mod recorders;
mod records;
mod recovery;
mod replayed_restore;
mod rotation;
mod snapshot;
mod spelling;
mod topology;
mod usage;
mod user_rights;
mod view;
mod view_summary;

pub use active_relays::{MIN_ACTIVE_RELAY_COUNT, alternate_rooms};
pub use addresses::AddressError;
pub use alert_channel::{AlertChannelUpdate, AlertChannels, AlertSlices};
pub use capabilities::{Capabilities, Profile, SafetyAccess};
pub use content::{ContentHash, HashedSnapshot};
pub use delta::{Applied, AppliedBatch, ApplyDeltaError, Delta};
pub use description::{describe_operation, summarize_operations};
pub use editor::{
    ApplyChangeError, MAX_CHANNELS_PER_USER, MAX_OPERATION_COUNT, MAX_PATCH_SIZE, OperationError,
    PreparedChange, Remainder,
};
pub use encrypted_copy::EncryptedCopy;
pub use entities::{Call, Channel, ChannelSlice, PatchLink, Speaker, User, UserKind};
pub use gate::{Denial, Route, SpeakRight, Verdict, evaluate_gate};
pub use id_map::IdMap;
pub use ids::*;
pub use line_changes::derive_line_removal;
pub use lines::*;
pub use losses::{Loss, collect_route_losses};
pub use names::{
    EntityKind, GUEST_SUFFIX, MAX_NAME_LENGTH, check_guest_suffix, fold_name, normalize_name,
};
pub use numbers::{MAX_NUMBER_LENGTH, fold_number, fold_reference, normalize_number, qualify_name};
pub use operation::{Change, Operation, PublicOperation};
pub use operation_names::{NameKey, NameUse};
pub use parallel::map_chunks;
pub use records::DecodeError;
pub use recovery::{RecoveryData, RecoveryUpdate};
pub use rotation::RotationPhase;
pub use snapshot::{Affected, ChainHash, Snapshot};
pub use spelling::{NameResolver, TextSearch, normalize_spacing, transliterate_name};
pub use topology::{
    DEFAULT_ESCALATION_TIMEOUT_S, MAX_ESCALATION_TIMEOUT_S, Node, Role, Site, Topology,
    compute_rendezvous_score,
};
pub use usage::*;
pub use user_rights::UserRights;
pub use view::{ApplyViewError, View, ViewUpdate};
pub use view_summary::{MAX_LISTED_SPEAKER_COUNT, SpeakerRuns, SummaryCache};
