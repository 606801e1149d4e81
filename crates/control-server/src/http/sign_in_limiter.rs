//! The rate limit on sign-in.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use quayvox_api::types::ErrorCode;

use super::{HttpError, HttpResult};
use crate::secrets::verify_password;

const MAX_FAILURE_COUNT: u32 = 10;
const FAILURE_WINDOW: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SignInLimiter {
    /// The start of each address's window, and its failed attempts since then.
    attempts: Mutex<HashMap<IpAddr, (Instant, u32)>>,
    /// Limits password hashing to one core.
    hashing_lock: tokio::sync::Mutex<()>,
}

impl SignInLimiter {
    pub async fn check_password(
        &self,
        address: IpAddr,
        password: &str,
        password_hash: Option<&str>,
    ) -> HttpResult<bool> {
        self.record_attempt(address, 0)?;
        let _guard = self.hashing_lock.lock().await;
        self.record_attempt(address, 0)?;
        let is_valid = tokio::task::block_in_place(|| verify_password(password, password_hash));
        self.record_attempt(address, u32::from(!is_valid))?;
        Ok(is_valid)
    }

    /// Fails if `address` was at the limit before this call.
    pub fn record_attempt(&self, address: IpAddr, added_failure_count: u32) -> HttpResult<()> {
        let mut attempts = self.attempts.lock().expect("no panic while locked");
        attempts.retain(|_, (start, _)| start.elapsed() < FAILURE_WINDOW);
        let (_, failure_count) = attempts.entry(address).or_insert((Instant::now(), 0));
        if *failure_count >= MAX_FAILURE_COUNT {
            let message =
                format!("{MAX_FAILURE_COUNT} sign-ins from {address} failed; wait a minute");
            return Err(HttpError::new(ErrorCode::RateLimited, message));
        }
        *failure_count += added_failure_count;
        Ok(())
    }
}
