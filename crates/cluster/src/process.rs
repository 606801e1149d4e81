//! One node's process, which never outlives its supervisor.

use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::Context;
pub use rustix::process::Signal;
use rustix::process::{Pid, kill_process, set_parent_process_death_signal};

const LOG_TAIL_LINE_COUNT: usize = 8;
const SUPERVISOR_VARIABLE: &str = "QUAYVOX_SUPERVISOR_PID";

/// Makes the kernel kill a `quayvox` child when the *thread* that spawns it ends, even by SIGKILL.
///
/// The child requests this itself, in [`exit_with_supervisor`]: `pre_exec` would need a full
/// `fork`, which stalls every thread of a load test while it copies the page tables.
pub fn bind_to_supervisor(command: &mut Command) -> &mut Command {
    command.env(SUPERVISOR_VARIABLE, std::process::id().to_string())
}

/// Returns whether this process belongs to a local cluster, and so shares its machine.
pub fn is_supervised() -> bool {
    std::env::var_os(SUPERVISOR_VARIABLE).is_some()
}

/// The child's half of [`bind_to_supervisor`]; it does nothing in any other process.
pub fn exit_with_supervisor() {
    let Ok(supervisor) = std::env::var(SUPERVISOR_VARIABLE) else { return };
    set_parent_process_death_signal(Some(Signal::KILL)).expect("SIGKILL is a valid signal");
    if std::os::unix::process::parent_id().to_string() != supervisor {
        eprintln!("error: {SUPERVISOR_VARIABLE} is {supervisor}, which is not the parent process");
        std::process::exit(1);
    }
}

/// A child process that is killed on drop.
pub struct NodeProcess {
    child: Child,
    log_path: PathBuf,
}

impl NodeProcess {
    /// Starts `arguments`, and appends its output to `log_path`. The calling thread must outlive
    /// the process; see [`bind_to_supervisor`].
    pub fn spawn(arguments: &[String], log_path: &Path) -> anyhow::Result<Self> {
        let (program, arguments) = arguments.split_first().context("the command is empty")?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(log_path)
            .with_context(|| format!("cannot open {}", log_path.display()))?;
        // A separate process group keeps a terminal's SIGINT from bypassing the supervisor.
        let child = bind_to_supervisor(&mut Command::new(program))
            .args(arguments)
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {program}"))?;
        Ok(Self { child, log_path: log_path.to_owned() })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Reaps the process if it has ended.
    pub fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Does nothing once the process has ended, because its id may then be reused.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.poll_exit().is_none() {
            // Signalling an unreaped child cannot fail.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Returns the exit status and the last lines of the log, once the process has ended.
    pub fn describe_exit(&mut self, node_name: &str) -> Option<String> {
        let status = self.poll_exit()?;
        let log = std::fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n  ");
        let path = self.log_path.display();
        Some(format!("node {node_name} ended with {status}; the last lines of {path}:\n  {tail}"))
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
        let _ = self.child.wait();
    }
}

/// Sends SIGTERM to each process, paused ones too, and kills those that remain after `timeout`.
pub fn stop_processes(mut processes: Vec<NodeProcess>, timeout: Duration) {
    for process in &mut processes {
        process.send_signal(Signal::TERM);
        process.send_signal(Signal::CONT);
    }
    let deadline = Instant::now() + timeout;
    while !processes.is_empty() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
        processes.retain_mut(|process| process.poll_exit().is_none());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stops_a_paused_process_and_reaps_it() {
        let directory = tempfile::tempdir().unwrap();
        let command = ["sleep".to_owned(), "600".to_owned()];
        let mut process = NodeProcess::spawn(&command, &directory.path().join("log")).unwrap();
        let proc_entry = PathBuf::from(format!("/proc/{}", process.get_pid()));
        process.send_signal(Signal::STOP);
        assert!(proc_entry.exists());

        stop_processes(vec![process], Duration::from_secs(60));

        assert!(!proc_entry.exists());
    }
}
