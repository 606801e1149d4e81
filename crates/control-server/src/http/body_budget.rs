//! Limits the total size of the large request bodies that a node handles at one time.

use std::sync::{Arc, Mutex};

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// In bytes: one body of the maximum size, and several ordinary rosters.
const BUDGET_SIZE: usize = 80 << 20;
const MAX_RESERVATION_SIZE: usize = 64 << 20;

#[derive(Clone)]
pub struct BodyBudget(Arc<Semaphore>);

impl Default for BodyBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_SIZE)))
    }
}

/// One request's part of the budget.
#[derive(Clone)]
pub struct BodyReservation(Arc<Mutex<OwnedSemaphorePermit>>);

impl BodyReservation {
    /// Reserves `size` more bytes. If they are not available, it releases all and returns false.
    pub fn reserve_bytes(&self, size: usize) -> bool {
        let mut permit = self.0.lock().expect("no panic while locked");
        let size = size.min(MAX_RESERVATION_SIZE - permit.num_permits());
        let Ok(addition) = permit.semaphore().clone().try_acquire_many_owned(size as u32) else {
            let reserved_size = permit.num_permits();
            drop(permit.split(reserved_size));
            return false;
        };
        permit.merge(addition);
        true
    }
}

/// A middleware. The reservation lasts until the response, like what a handler derives from a body.
pub async fn attach_reservation(
    State(BodyBudget(semaphore)): State<BodyBudget>,
    mut request: Request,
    next: Next,
) -> Response {
    let permit = semaphore.try_acquire_many_owned(0).expect("the semaphore is never closed");
    let reservation = BodyReservation(Arc::new(Mutex::new(permit)));
    request.extensions_mut().insert(reservation.clone());
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::handler::Handler;
    use axum::middleware::from_fn_with_state;

    use super::*;
    use crate::http::extract::Authenticated;
    use crate::http::{Body, Json};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_json_body_is_also_charged_for_its_values() {
        let handler = (|_: Json<serde::de::IgnoredAny>| tokio::task::yield_now())
            .layer(from_fn_with_state(BodyBudget::default(), attach_reservation))
            .layer(Extension(Authenticated));
        let body = format!("[{}0]", "[0,0,0,0,0,0,0],".repeat(499_999));
        let requests = [body.clone(), body]
            .map(|body| handler.clone().call(Request::post("/").body(body.into()).unwrap(), ()));
        let responses = futures_util::future::join_all(requests).await;
        assert_eq!([responses[0].status(), responses[1].status()], [200, 503]);
    }

    #[tokio::test]
    async fn a_large_body_is_refused_while_others_fill_the_budget() {
        let handler = (|_: Body| tokio::task::yield_now())
            .layer(from_fn_with_state(BodyBudget::default(), attach_reservation))
            .layer(Extension(Authenticated));
        let post_body = async |size: usize| {
            let request = Request::post("/").body(axum::body::Body::from(vec![0; size])).unwrap();
            handler.clone().call(request, ()).await.status().as_u16()
        };
        for _ in 0..2 {
            let requests = [40 << 20, 60 << 20, 40 << 20, 1000].map(&post_body);
            assert_eq!(futures_util::future::join_all(requests).await, [200, 503, 200, 200]);
        }
    }
}
