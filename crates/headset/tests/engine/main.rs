//! Runs headset engines against real relays and a real control node, in virtual time.

mod calls;
mod congestion;
mod duplicates;
mod duty;
mod emergency_voice;
mod failover;
mod faulty_talker;
mod known_issues;
mod large_channels;
mod lift_known_issues;
mod memory;
mod outages;
mod patches;
mod playout;
mod pooled_devices;
mod races;
mod random_lifts;
mod relay_load;
mod repair;
mod safety;
mod status;
mod stored_view;
mod supervision;
mod talk;
mod talker_limit;
mod testbed;
