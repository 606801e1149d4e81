//! The only function that uses HTTPS.

use std::ffi::{c_char, c_int};
use std::path::Path;

use anyhow::Context as _;
use quayvox_client_core::enrolment::{RequestError, enrol_headset};

use crate::boundary::{guard_call, read_string, set_last_error};

const UNAVAILABLE: c_int = -3;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn quayvox_enrol_headset(
    token: *const c_char,
    label: *const c_char,
    credentials_path: *const c_char,
) -> c_int {
    guard_call(|| {
        // SAFETY: the crate's contract.
        let read_argument = |name, text| unsafe { read_string(name, text) };
        let path = read_argument("credentials_path", credentials_path)?;
        let path = Path::new(path.context("credentials_path must not be NULL")?);
        let (token, label) = (read_argument("token", token)?, read_argument("label", label)?);
        if path.try_exists()? {
            return Ok(0);
        }
        match enrol_headset(&token.context("token must not be NULL")?.parse()?, label, path) {
            Ok(_) => Ok(1),
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    Some(RequestError::Refused(_) | RequestError::Unknown(_))
                ) =>
            {
                set_last_error(&format!("{error:#}"));
                Ok(UNAVAILABLE)
            }
            Err(error) => Err(error),
        }
    })
}
