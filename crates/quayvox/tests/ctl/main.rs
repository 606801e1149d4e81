//! `quayvox ctl` and the HTTPS API, against a `quayvox dev` cluster.

#[path = "../support/mod.rs"]
mod support;

mod access;
#[cfg(feature = "sound")]
mod certificates;
mod clocks;
mod disks;
#[cfg(feature = "sound")]
mod emergencies;
mod exposure;
mod fixture;
mod history;
mod http;
mod identity;
#[cfg(feature = "sound")]
mod limits;
#[cfg(feature = "sound")]
mod live;
mod measurements;
mod operations;
mod pages;
mod rebuild;
#[cfg(feature = "sound")]
mod relay_addresses;
mod reports;
mod rights;
mod routing;
mod shift;
