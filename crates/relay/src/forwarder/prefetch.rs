//! A session spans about twenty cache lines, which the kernel's network code evicts between uses.
//! Requesting them together overlaps their latencies. See `journal/relay-forwarding.md`.

use std::ops::Range;

#[inline]
pub(super) fn prefetch_value<T>(value: &T) {
    prefetch_bytes(value, 0..size_of::<T>());
}

#[cfg(target_arch = "x86_64")]
#[inline]
pub(super) fn prefetch_bytes<T>(value: &T, offsets: Range<usize>) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const CACHE_LINE_SIZE: usize = 64;

    for offset in (offsets.start..offsets.end + CACHE_LINE_SIZE - 1).step_by(CACHE_LINE_SIZE) {
        let address =
            std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset.min(offsets.end - 1));
        // SAFETY: every x86-64 processor has SSE, and a prefetch cannot fault.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address) };
    }
}

#[cfg(not(target_arch = "x86_64"))]
pub(super) fn prefetch_bytes<T>(_: &T, _: Range<usize>) {}
