//! Process-wide settings: signals, panics, CPU affinity and resource limits.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::Pid;
use signal_hook::consts::{SIGINT, SIGTERM};

pub use crate::panics::abort_on_panic;

const CURRENT_THREAD: Pid = Pid::from_raw(0);

/// The affinity before the first call of `pin_thread`.
static UNPINNED_CPUS: OnceLock<Vec<usize>> = OnceLock::new();

/// Returns a flag that SIGINT and SIGTERM set.
pub fn register_shutdown_flag() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// Raises the soft limit on file descriptors to the hard limit, and returns it.
pub fn raise_file_limit() -> io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}

/// Returns the CPUs on which the calling thread may run.
pub fn get_affinity() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(CURRENT_THREAD)?;
    Ok((0..CpuSet::count()).filter(|&cpu| set.is_set(cpu) == Ok(true)).collect())
}

/// Confines the calling thread, and the threads and processes that it starts, to `cpus`.
pub fn set_affinity(cpus: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cpus.iter().try_for_each(|&cpu| set.set(cpu))?;
    Ok(sched_setaffinity(CURRENT_THREAD, &set)?)
}

/// Confines the calling thread, and the threads that it starts, to `cpu`. Logs a failure.
pub fn pin_thread(cpu: usize) {
    UNPINNED_CPUS.get_or_init(|| get_affinity().unwrap_or_default());
    if let Err(error) = set_affinity(&[cpu]) {
        tracing::warn!(cpu, %error, "cannot pin a thread to its CPU");
    }
}

/// Leaves the calling thread, and the threads that it starts, a quarter of a contended CPU.
pub fn lower_thread_priority() {
    const NICE_INCREMENT: i32 = 5;
    // SAFETY: `nice` takes no pointer. On Linux it affects only the calling thread.
    unsafe { libc::nice(NICE_INCREMENT) };
}

/// Lets the calling thread run on any CPU of the process.
pub(crate) fn unpin_thread() {
    if let Some(cpus) = UNPINNED_CPUS.get() {
        // A failure only leaves the thread fewer CPUs.
        let _ = set_affinity(cpus);
    }
}

/// Leaves the calling thread only the time that no other thread needs, on any CPU of the process.
pub(crate) fn set_idle_priority() {
    unpin_thread();
    // SAFETY: zero is a valid `sched_param`, and it outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
}

/// Returns the bytes that an unprivileged process can still write to the file system of `path`.
pub fn read_available_space(path: &std::path::Path) -> io::Result<u64> {
    let statistics = rustix::fs::statvfs(path)?;
    Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
}
