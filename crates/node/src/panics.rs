//! Ends the process on a panic that is not confined to one input.

use quayvox_protocol::confinement::{enable_confinement, is_panic_confined};

/// Makes a panic outside `confine_panic` end the process, so that peers fail over from it.
pub fn abort_on_panic() {
    enable_confinement();
    std::panic::set_hook(Box::new(|panic| {
        if is_panic_confined() {
            return tracing::error!(%panic, "discarding the input that caused a panic");
        }
        let backtrace = std::backtrace::Backtrace::capture();
        crate::logging::write_final_message(format!("{panic}\n{backtrace}\n"));
        std::process::abort();
    }));
}
