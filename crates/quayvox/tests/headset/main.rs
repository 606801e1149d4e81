//! Real `quayvox headset` processes on a `quayvox dev` cluster. The tests assert no speed; run them
//! with `--nocapture` to see the times that they measure.

#[path = "../support/mod.rs"]
mod support;

mod alarms;
mod announcements;
mod conversations;
mod delay;
mod device_faults;
mod devices;
mod echo;
mod exposure;
mod fixtures;
mod links;
mod measurements;
mod provisioning;
mod recording;
mod rosters;
mod selection;
mod speech;
mod talking;
mod terminal;
mod volume;
