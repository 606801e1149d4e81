//! Converts C arguments, and turns errors and panics into result codes.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context as _, Result, ensure};

#[cfg(not(panic = "unwind"))]
compile_error!("build with panic = \"unwind\", or a panic ends the host process");

pub const ERROR: c_int = -1;
pub const PANIC: c_int = -2;

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Returns the result of `call`, or else `ERROR` or `PANIC`, whose message `get_last_error` has.
pub fn guard_call(call: impl FnOnce() -> Result<c_int>) -> c_int {
    let call = || call().map_err(|error| format!("{error:#}"));
    let (code, message) = match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(result)) => return result,
        Ok(Err(message)) => (ERROR, message),
        Err(panic) => {
            let message =
                panic.downcast_ref().map(String::as_str).or(panic.downcast_ref().copied());
            (PANIC, format!("internal error: {}", message.unwrap_or("panic")))
        }
    };
    set_last_error(&message);
    code
}

pub fn set_last_error(message: &str) {
    let message = CString::new(message.replace('\0', "")).unwrap_or_default();
    // It fails in a destructor that runs while the thread exits.
    let _ = LAST_ERROR.try_with(|error| error.replace(message));
}

pub fn get_last_error() -> *const c_char {
    LAST_ERROR.try_with(|error| error.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

pub fn check_not_null<T>(name: &str, pointer: *const T) -> Result<()> {
    ensure!(!pointer.is_null(), "{name} must not be NULL");
    Ok(())
}

/// # Safety
///
/// `text` must be null, or a NUL-terminated string that is valid for `'a`.
pub unsafe fn read_string<'a>(name: &str, text: *const c_char) -> Result<Option<&'a str>> {
    // SAFETY: the caller guarantees it.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    text.map(|text| text.to_str().with_context(|| format!("{name} must be UTF-8, got {text:?}")))
        .transpose()
}
