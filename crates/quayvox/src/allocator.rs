//! The program's memory allocator. See journal/allocator.md.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns free pages to the kernel after 10 ms, not 1 s, which lowers the peak of large changes.
/// Each return interrupts the process's other CPUs, so nodes that carry speech keep the default.
pub fn shorten_purge_delay() {
    // SAFETY: `mi_option_set` takes no pointer, and the caller has started no thread.
    unsafe { libmimalloc_sys::mi_option_set(libmimalloc_sys::mi_option_purge_delay, 10) };
}
