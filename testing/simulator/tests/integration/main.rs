//! The crate's integration tests, in one binary so that it is linked once.

mod cell_limits;
mod cut_off_site;
mod deadlines;
mod degraded_relays;
mod dormant_sessions;
mod evacuation;
mod known_issues;
mod large_changes;
mod link_change;
mod mass_emergency;
mod overloaded_cell;
mod promises;
mod recording;
mod relay_choice;
mod relay_overload;
mod relay_rollback;
mod shared_wifi;
mod slow_devices;
mod spare_takeover;
mod stalling_relays;
mod supervision;
mod support;
mod two_links;
mod view_delivery;
mod wan;
