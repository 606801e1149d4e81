//! Each datagram touches another headset's memory, so address translation is a noticeable cost. See
//! `journal/load-generator.md`.

use procfs::process::{MMPermissions, MMapPath, Process};

/// Moves this process's heap to transparent huge pages, where the kernel can (Linux 6.1 or later).
pub fn collapse_heap() {
    let Ok(maps) = Process::myself().and_then(|process| process.maps()) else { return };
    for map in maps {
        if matches!(map.pathname, MMapPath::Heap | MMapPath::Anonymous)
            && map.perms.contains(MMPermissions::WRITE)
        {
            let (start, end) = map.address;
            // SAFETY: this advice changes no contents, and fails for a range that is not mapped.
            unsafe { libc::madvise(start as _, (end - start) as usize, libc::MADV_COLLAPSE) };
        }
    }
}
