//! JSON bodies and query parameters. Times are RFC 3339.

mod changes;
mod credentials;
mod directory;
mod error;
mod status;

pub use changes::*;
pub use credentials::*;
pub use directory::*;
pub use error::*;
pub use status::*;
