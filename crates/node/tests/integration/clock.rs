//! The clock across a system suspend, which a time namespace simulates.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use nix::errno::Errno;
use quayvox_node::Clock;

/// Advances `CLOCK_BOOTTIME` by one hour and leaves `CLOCK_MONOTONIC` unchanged, as a suspend does.
/// The process must have one thread.
fn simulate_suspend() -> io::Result<()> {
    // SAFETY: the call takes no pointer.
    Errno::result(unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWTIME) })?;
    fs::write("/proc/self/timens_offsets", "boottime 3600 0")?;
    let namespace = File::open("/proc/self/ns/time_for_children")?;
    // SAFETY: the call takes no pointer, and `namespace` is open.
    Errno::result(unsafe { libc::setns(namespace.as_raw_fd(), libc::CLONE_NEWTIME) })?;
    Ok(())
}

#[test]
fn advances_during_a_suspend() {
    let clock = Clock::new();
    let start_time = clock.now();
    let check_clock = move || {
        simulate_suspend()?;
        let has_advanced = clock.now() - start_time >= Duration::from_secs(3600);
        // SAFETY: `_exit` is async-signal-safe.
        unsafe { libc::_exit(i32::from(!has_advanced)) }
    };
    // SAFETY: `check_clock` neither allocates nor locks in the forked child.
    match unsafe { Command::new("false").pre_exec(check_clock).status() } {
        Ok(status) => assert!(status.success(), "the clock ignored a suspend of one hour"),
        Err(error) => eprintln!("skipped: cannot enter a time namespace: {error}"),
    }
}
