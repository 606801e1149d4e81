//! Real-time priority for the worker threads, so that other processes cannot delay speech. A
//! supervisor of higher priority bounds their share of a CPU, even if one is stuck in a loop.
//! See `journal/real-time-priority.md`.

use std::io;
use std::os::unix::thread::{JoinHandleExt, RawPthread};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit};
use nix::time::ClockId;

const WORKER_PRIORITY: i32 = 1;
const SUPERVISOR_PRIORITY: i32 = 2;
const REALTIME_PERIOD: Duration = Duration::from_millis(20);
/// A thread that used more than `MAX_REALTIME_SHARE` of a period has ordinary priority this long.
const ORDINARY_PERIOD: Duration = Duration::from_millis(5);
const MAX_REALTIME_SHARE: f64 = 0.8;
/// Replaces `REALTIME_PERIOD` while all threads are below `MAX_IDLE_SHARE`, as on a spare.
const IDLE_PERIOD: Duration = Duration::from_millis(100);
const MAX_IDLE_SHARE: f64 = 0.01;

/// Returns whether the service manager has granted real-time priority, as the package's unit does.
pub(crate) fn is_realtime_granted() -> bool {
    getrlimit(Resource::RLIMIT_RTPRIO).is_ok_and(|(limit, _)| limit >= SUPERVISOR_PRIORITY as u64)
}

/// `threads` must run until the process exits.
pub(crate) fn spawn_supervisor(threads: Vec<JoinHandle<()>>) -> io::Result<()> {
    let supervise = move || {
        let Err(error) = supervise_threads(&threads);
        tracing::warn!(%error, "the workers run without real-time priority; set LimitRTPRIO={SUPERVISOR_PRIORITY}");
        for thread in &threads {
            // It fails only for a thread that has exited.
            let _ = set_priority(thread.as_pthread_t(), None);
        }
    };
    std::thread::Builder::new().name("supervisor".into()).spawn(supervise).map(drop)
}

fn supervise_threads(threads: &[JoinHandle<()>]) -> io::Result<std::convert::Infallible> {
    // SAFETY: `pthread_self` has no preconditions.
    set_priority(unsafe { libc::pthread_self() }, Some(SUPERVISOR_PRIORITY))?;
    let mut cpu_times =
        Vec::from_iter(threads.iter().map(|thread| (thread.as_pthread_t(), Duration::ZERO)));
    let mut demoted = Vec::from_iter(cpu_times.iter().map(|(thread, _)| *thread));
    let mut is_idle = false;
    loop {
        demoted.drain(..).try_for_each(|thread| set_priority(thread, Some(WORKER_PRIORITY)))?;
        let started_at = Instant::now();
        for (thread, cpu_time) in &mut cpu_times {
            *cpu_time = read_cpu_time(*thread)?;
        }
        std::thread::sleep(if is_idle { IDLE_PERIOD } else { REALTIME_PERIOD });
        let elapsed = started_at.elapsed();
        is_idle = true;
        for &(thread, cpu_time) in &cpu_times {
            let share = (read_cpu_time(thread)? - cpu_time).div_duration_f64(elapsed);
            is_idle &= share < MAX_IDLE_SHARE;
            if share > MAX_REALTIME_SHARE {
                set_priority(thread, None)?;
                demoted.push(thread);
            }
        }
        if !demoted.is_empty() {
            std::thread::sleep(ORDINARY_PERIOD);
        }
    }
}

/// `None` selects the ordinary policy.
fn set_priority(thread: RawPthread, priority: Option<i32>) -> io::Result<()> {
    let policy = if priority.is_some() { libc::SCHED_FIFO } else { libc::SCHED_OTHER };
    // SAFETY: zero is a valid `sched_param`, and `thread` has been neither joined nor detached.
    convert_error_code(unsafe {
        let mut parameters: libc::sched_param = std::mem::zeroed();
        parameters.sched_priority = priority.unwrap_or(0);
        libc::pthread_setschedparam(thread, policy, &parameters)
    })
}

fn read_cpu_time(thread: RawPthread) -> io::Result<Duration> {
    let mut clock = 0;
    // SAFETY: `thread` has been neither joined nor detached, and `clock` outlives the call.
    convert_error_code(unsafe { libc::pthread_getcpuclockid(thread, &mut clock) })?;
    Ok(ClockId::from_raw(clock).now()?.into())
}

fn convert_error_code(code: i32) -> io::Result<()> {
    if code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(code)) }
}
