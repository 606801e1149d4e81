//! Confines a panic to the input that caused it. See `journal/fault-confinement.md`.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

/// A loop that panics this often in a row has damaged state, and not a bad input.
const MAX_CONSECUTIVE_PANIC_COUNT: u32 = 64;

thread_local! {
    static IS_CONFINED: Cell<bool> = const { Cell::new(false) };
}

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static CONFINED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Until this call panics propagate, so that tests and the simulator report them.
pub fn enable_confinement() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

/// Returns `None` if `operation` panics. The caller must then discard what it was working on.
#[inline]
pub fn confine_panic<T>(operation: impl FnOnce() -> T) -> Option<T> {
    let was_confined = IS_CONFINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(operation));
    IS_CONFINED.set(was_confined);
    match result {
        Ok(value) => Some(value),
        Err(panic) if !IS_ENABLED.load(Ordering::Relaxed) => std::panic::resume_unwind(panic),
        Err(_) => {
            CONFINED_COUNT.fetch_add(1, Ordering::Relaxed);
            None
        }
    }
}

/// Returns whether the calling thread is inside `confine_panic`.
pub fn is_panic_confined() -> bool {
    IS_CONFINED.get()
}

pub fn get_confined_panic_count() -> u64 {
    CONFINED_COUNT.load(Ordering::Relaxed)
}

/// Confines the panics of a loop that works on queued input, whose sender is no longer known.
#[derive(Clone, Copy, Default)]
pub struct LoopConfinement {
    consecutive_panic_count: u32,
}

impl LoopConfinement {
    /// Like `confine_panic`, but panics itself if the loop makes no progress.
    pub fn run_iteration<T>(&mut self, iteration: impl FnOnce() -> T) -> Option<T> {
        let result = confine_panic(iteration);
        let count = if result.is_some() { 0 } else { self.consecutive_panic_count + 1 };
        assert!(count < MAX_CONSECUTIVE_PANIC_COUNT, "{count} consecutive iterations panicked");
        self.consecutive_panic_count = count;
        result
    }
}

#[test]
fn a_loop_survives_separate_panics_but_not_a_persistent_one() {
    enable_confinement();
    let mut confinement = LoopConfinement::default();
    for index in 0..1000 {
        let result = confinement.run_iteration(|| assert!(index % 2 == 0));
        assert_eq!(result.is_some(), index % 2 == 0);
    }
    let run_loop = move || (0..1000).filter_map(|_| confinement.run_iteration(|| panic!())).count();
    assert!(catch_unwind(run_loop).is_err());
}
