//! Evacuations as merged state, which needs no control majority. See `journal/evacuation.md`.

mod message;
mod record;
mod roll_call;
mod table;

pub use message::{EvacuationMessage, MessageChunk, MessageRequest};
pub use record::{
    Evacuation, EvacuationAction, EvacuationCommand, EvacuationId, EvacuationOrder,
    EvacuationRefusal, Evacuations,
};
pub use roll_call::{EvacuationReport, RollCall, RollCallEntry, RollCallKey, RollCallProgress};
pub use table::{EvacuationTable, MergeOutcome};
