//! One module per subcommand.

#[cfg(feature = "sound")]
pub mod bridge;
pub mod control;
pub mod ctl;
pub mod dev;
#[cfg(feature = "sound")]
pub mod headset;
pub mod init;
#[cfg(feature = "testing")]
pub mod loadtest;
pub mod recorder;
pub mod relay;
#[cfg(feature = "testing")]
pub mod simulate;
