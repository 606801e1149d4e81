//! Console sign-in through an OpenID provider. See journal/openid-sign-in.md.

mod findings;
mod groups;
mod http_client;
mod provider;
mod session;
mod supervisor;

pub use findings::ProviderSessions;
pub use provider::{AuthorizationFlow, Provider, ProviderError};
pub use session::{TOKEN_PREFIX, create_session, verify_token};
pub use supervisor::{supervise_recorded_sessions, supervise_session};

/// Precedes the name of each account of the provider, so that none matches a local account.
pub const ACCOUNT_PREFIX: &str = "sso:";
