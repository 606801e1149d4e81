//! QUIC, certificates and credentials. It opens no socket, and uses the operating system only
//! through the standard library.

pub mod credentials;
pub mod external_key;
pub mod files;
pub mod headset_stack;
pub mod https_certificate;
mod keyring;
mod name_constraints;
pub mod pki;
pub mod quic;
pub mod renewal;
pub mod trust;

pub use credentials::Credentials;
pub use headset_stack::HeadsetStack;
pub use keyring::{ClusterKeyring, DeviceSigner};
pub use quic::QuicTransport;
pub use renewal::Renewal;
