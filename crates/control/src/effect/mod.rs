//! Whether a change is in effect at each headset that might still be playing. See
//! `journal/in-effect.md`.

mod evidence;
mod former_headsets;
#[cfg(test)]
mod tests;
mod tracker;

pub use evidence::{Evidence, LastContact};
pub use tracker::{EffectTracker, TrackedHeadset};
