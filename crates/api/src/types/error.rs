//! The body of every unsuccessful response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    Unauthenticated,
    Forbidden,
    NotFound,
    /// `expected_version` or `base_version` is out of date.
    Conflict,
    /// The change takes a user out of a safety-critical channel that is in use.
    ConfirmationRequired,
    TooLarge,
    RateLimited,
    /// No majority was available. The request never applies.
    Refused,
    /// The request may have applied, or may apply later. Retry with the same key.
    Unknown,
    #[serde(other)]
    Invalid,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::Invalid => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::Conflict => 409,
            Self::TooLarge => 413,
            Self::ConfirmationRequired => 428,
            Self::RateLimited => 429,
            Self::Refused => 503,
            Self::Unknown => 504,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    /// True if this is the committed result of the request's key, so that no attempt with that key
    /// ever applies.
    #[serde(default)]
    pub committed: bool,
}
