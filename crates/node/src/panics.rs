//! Confines a panic to the input that caused it, and ends the process on any other.
//! See `journal/fault-confinement.md`.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

thread_local! {
    static IS_CONFINED: Cell<bool> = const { Cell::new(false) };
}

static CONFINED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns `None` if `operation` panics. The caller must then discard what it was working on.
#[inline]
pub fn confine_panic<T>(operation: impl FnOnce() -> T) -> Option<T> {
    let was_confined = IS_CONFINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(operation));
    IS_CONFINED.set(was_confined);
    if result.is_err() {
        CONFINED_COUNT.fetch_add(1, Ordering::Relaxed);
    }
    result.ok()
}

pub fn get_confined_panic_count() -> u64 {
    CONFINED_COUNT.load(Ordering::Relaxed)
}

/// Makes a panic outside `confine_panic` end the process, so that peers fail over from it.
pub fn abort_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        if IS_CONFINED.get() {
            return tracing::error!(%panic, "discarding the input that caused a panic");
        }
        let backtrace = std::backtrace::Backtrace::capture();
        crate::logging::write_final_message(format!("{panic}\n{backtrace}\n"));
        std::process::abort();
    }));
}
