//! JSON bodies and query parameters. Times are RFC 3339.

mod access;
mod board;
mod certificates;
mod changes;
mod credentials;
mod devices;
mod directory;
mod error;
mod evacuations;
mod history;
mod lines;
mod pages;
mod recordings;
mod recovery;
mod schedule;
mod status;
mod voice;
mod webhooks;

pub use access::*;
pub use board::*;
pub use certificates::*;
pub use changes::*;
pub use credentials::*;
pub use devices::*;
pub use directory::*;
pub use error::*;
pub use evacuations::*;
pub use history::*;
pub use lines::*;
pub use pages::*;
pub use recordings::*;
pub use recovery::*;
pub use schedule::*;
pub use status::*;
pub use voice::*;
pub use webhooks::*;
