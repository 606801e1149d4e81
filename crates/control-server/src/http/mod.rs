//! HTTPS plumbing that all endpoints share.

mod body_budget;
mod caller;
#[cfg(test)]
mod confinement_tests;
mod error;
mod extract;
pub mod gzip;
mod json_limits;
mod listener;
mod session;
mod sign_in_limiter;
mod stall;
mod tls;

pub use body_budget::{BodyBudget, attach_reservation};
pub use caller::{
    Admin, Caller, Dispatcher, authenticate_token, get_bearer_token, record_session,
    wait_for_provider_session,
};
pub use error::{HttpError, HttpResult};
pub use extract::{Body, Json, Path, Query};
pub use listener::{Peer, serve_connections};
pub use session::{
    SESSION_LIFETIME_MS, VerifySessionError, check_session, get_session_id, issue_session_token,
    verify_session_token,
};
pub use sign_in_limiter::SignInLimiter;
pub use stall::ConnectionCloser;
pub(crate) use tls::build_acceptor;
