//! One checker per promise. Each reads only the history.

pub mod alerts;
pub mod audio;
pub mod durability;
pub mod effect;
pub mod emergency_voice;
pub mod escalation;
pub mod evacuation_voice;
pub mod evacuations;
pub mod liveness;
pub mod playout;
pub mod recording;
pub mod routing;
pub mod talk_channel;
pub mod versions;
pub mod warnings;
