//! One module per subcommand.

pub mod control;
pub mod ctl;
pub mod dev;
pub mod headset;
pub mod init;
pub mod loadtest;
pub mod relay;
pub mod simulate;
