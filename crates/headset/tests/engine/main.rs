//! Runs headset engines against real relays and a real control node, in virtual time.

mod congestion;
mod duplicates;
mod emergency_voice;
mod failover;
mod faulty_talker;
mod memory;
mod outages;
mod playout;
mod races;
mod relay_load;
mod repair;
mod safety;
mod stored_view;
mod supervision;
mod talk;
mod talker_limit;
mod testbed;
