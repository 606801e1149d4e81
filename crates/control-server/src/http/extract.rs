//! Extractors whose rejections are API errors.

use std::time::Duration;

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use quayvox_api::types::ErrorCode;
use quayvox_control::Refusal;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::body_budget::BodyReservation;
use super::json_limits::check_json_limits;
use super::{HttpError, HttpResult};

/// The limit for a request that carries no valid token.
const MAX_ANONYMOUS_BODY_SIZE: usize = 16 * 1024;
const MAX_BODY_SIZE: usize = 64 * 1024 * 1024;
/// A larger body is parsed without blocking other requests.
const MAX_INLINE_PARSE_SIZE: usize = 64 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// A request extension that raises the body size limit.
#[derive(Clone, Copy)]
pub struct Authenticated;

/// A request body within the size and time limits.
pub struct Body(pub Bytes);

impl<S: Sync> FromRequest<S> for Body {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> HttpResult<Self> {
        let is_authenticated = request.extensions().get::<Authenticated>().is_some();
        let limit = if is_authenticated { MAX_BODY_SIZE } else { MAX_ANONYMOUS_BODY_SIZE };
        Self::read_with_limit(request, limit).await
    }
}

impl Body {
    pub async fn read_with_limit(request: Request, limit: usize) -> HttpResult<Self> {
        // A backup, which only an admin sends, can exceed the whole budget.
        let reservation = request.extensions().get::<BodyReservation>().cloned();
        let reservation = reservation.filter(|_| limit <= MAX_BODY_SIZE);
        let mut chunks = request.into_body().into_data_stream();
        let read_body = async {
            // A refused body is still read, so that its sender gets the response.
            let (mut body, mut size) = (Some(Vec::new()), 0);
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(HttpError::invalid)?;
                size += chunk.len();
                if size > limit {
                    let message = format!("request body must be at most {limit} bytes; split it");
                    return Err(HttpError::new(ErrorCode::TooLarge, message));
                }
                if let Some(reservation) =
                    reservation.as_ref().filter(|_| size > MAX_INLINE_PARSE_SIZE)
                {
                    body.take_if(|_| !reservation.reserve_bytes(chunk.len()));
                }
                body.iter_mut().for_each(|body| body.extend_from_slice(&chunk));
            }
            let body =
                body.ok_or_else(|| HttpError::new(ErrorCode::Refused, Refusal::Overloaded))?;
            Ok(Self(body.into()))
        };
        tokio::time::timeout(BODY_TIMEOUT, read_body).await.map_err(|_| {
            HttpError::invalid(format!("request body must arrive within {BODY_TIMEOUT:?}"))
        })?
    }
}

/// A JSON body, whatever its `Content-Type`.
pub struct Json<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Json<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, state: &S) -> HttpResult<Self> {
        let reservation = request.extensions().get::<BodyReservation>().cloned();
        let Body(body) = Body::from_request(request, state).await?;
        let parse_body = || axum::Json::from_bytes(&body);
        let result = match body.len() {
            ..=MAX_INLINE_PARSE_SIZE => parse_body(),
            _ => tokio::task::block_in_place(|| {
                let parsed_size = check_json_limits(&body)
                    .map_err(|error| HttpError::invalid(format!("invalid JSON body: {error}")))?;
                if reservation.is_some_and(|reservation| !reservation.reserve_bytes(parsed_size)) {
                    return Err(HttpError::new(ErrorCode::Refused, Refusal::Overloaded));
                }
                Ok(parse_body())
            })?,
        };
        result.map(|json| Self(json.0)).map_err(|error| HttpError::invalid(error.body_text()))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

macro_rules! define_extractor {
    ($name:ident) => {
        pub struct $name<T>(pub T);

        impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for $name<T> {
            type Rejection = HttpError;

            async fn from_request_parts(parts: &mut Parts, state: &S) -> HttpResult<Self> {
                let result = axum::extract::$name::from_request_parts(parts, state).await;
                result
                    .map(|value| Self(value.0))
                    .map_err(|error| HttpError::invalid(error.body_text()))
            }
        }
    };
}

define_extractor!(Query);
define_extractor!(Path);
