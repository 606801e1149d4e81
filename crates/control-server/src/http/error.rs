//! Error responses.

use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use quayvox_api::types::{ApiError, ErrorCode};

#[derive(Debug)]
pub struct HttpError(pub ApiError);

pub type HttpResult<T> = Result<T, HttpError>;

impl HttpError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(ApiError { code, message: message.to_string(), committed: false })
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(ErrorCode::Invalid, message)
    }

    pub fn reused_key(key: &str) -> Self {
        Self::new(ErrorCode::Conflict, format!("key {key:?} was used before; use a new key"))
    }

    pub fn not_found(kind: &str, name: &str) -> Self {
        Self::new(
            ErrorCode::NotFound,
            format!("{kind} {name:?} does not exist; check the spelling"),
        )
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.code.get_http_status());
        (status.expect("each code has a valid status"), axum::Json(self.0)).into_response()
    }
}
