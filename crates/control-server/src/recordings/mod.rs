//! Reads from recorders. Nothing here passes through Raft, or runs on its thread.

pub mod archive;
pub mod channel_selector;
mod client;
mod connections;
mod cutoffs;
pub mod explanation;
pub mod health;
mod implicit_channels;
pub mod narrator;
pub mod pair_replay;
pub mod person_timeline;
pub mod route_history;
mod route_window;
#[cfg(test)]
mod tests;
pub mod timeline;

pub use client::{Answers, RecorderClient};
