//! Real relays with mock headsets and a mock control node, on a lossless network in virtual time.

mod alerts;
mod capabilities;
mod detour;
mod escalation;
mod failover;
mod faulty_headset;
mod forwarding;
mod hedging;
mod limits;
mod overload;
mod patches;
mod presence;
mod revisions;
mod scale;
mod second_link;
mod signatures;
mod spares;
mod support;
mod views;
